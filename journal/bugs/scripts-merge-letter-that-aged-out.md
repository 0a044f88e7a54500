# A script merges a job whose dead letter has just aged out, and the model refuses its return

**Closed**, with all that it left, by [an import only adds](../import-only-adds.md). The rest describes the design before that.

**Found by** model script 88036000350 with `--any-pairs --disasters`. It fails at c47a851a too.

**How it showed.** A job was backed up while it waited, and then died under a `keep_dead_ms` of 200. The step `merge` took about as long. Afterwards a poll got the job, which the model had as dead or gone.

**Cause.** That step restores the cluster, and then merges an older backup into it. The letter aged out, and the merge brought the job back, as `docs/backup.md` says of one that has finished and is forgotten.
The model has no rule for that, so `Backup.knownTo` leaves such jobs out of the merge. It asks how long a finished job's record lasts, but takes a dead letter to last for ever.

**Evidence.** The shrunk script fails with a `keep_dead_ms` of 50, 150, 190, 200 or 210, which all end before the merge does. It passes with 230, 300 or 5,000. With a restore alone, the letter is gone and no job runs. The deletion itself was not traced.

**Not changed.** `Backup.lasts` should ask the letter's `keep_dead_ms`. That narrows a fault test's workload, so it needs a review by someone else.

**Test.** `ScriptsTest.aMergeIsGivenNoJobWhoseLetterAgesOutMeanwhile` is expected to fail. Of 60 seeds, 2 show it.
