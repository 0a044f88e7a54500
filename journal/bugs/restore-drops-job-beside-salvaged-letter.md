# A restore dropped a waiting job beside a salvaged letter of a later edit

**Closed**, with all that it left, by [an import only adds](../import-only-adds.md). The rest describes the design before that.

**Found by** an independent, model-run test of salvage.

**How it showed.** 50 jobs were edited, died and were redriven on two disks that were then lost. After `accept-risk` one disk turned up, and the cluster rightly had 50 waiting jobs and 50 salvaged letters. A restore of its backup gave only the letters.

**Cause.** `Kin.relationOf` took the two for stages of one job, and the later was kept. But a salvaged letter may be from a history that was lost, beside which the job has carried on.

**Fix.** A salvaged letter is a stage only of a record with its own payload, whichever of the two arrives first. The salvage of an only copy had the same fault, and goes by the same rule.

**Not chosen.** Sending a backup's salvaged letters through `Merger.takeLetter` spares the job only if it arrives before its letter.

**Cost.** A merge may keep a salvaged letter whose payload has since been replaced. It does not run by itself.

**What stays.** A redrive takes the mark off the letter. If the earlier payload dies, the letter is redriven and dies, and the earlier one is then redriven, a restore keeps only the later payload's letter. `aRestoreKeepsAJobBesideASalvagedLetterThatWasRedrivenAndDied` shows that, and is expected to fail.
By their lineages these look like two stages of one job, which a backup under load may hold. Telling them apart needs a lineage that records the fork, which was not built.

Two more are from reading, and were not run:

- An only copy whose index cannot be read no longer knows that the record was a letter, and runs it in the job's place.
- A restore leaves out a salvaged letter if a remembered ID or a record shows that its payload has completed, and may do so if a later one has.

**Tests.** In `JobBesideLetterTest`, these failed before: `aRestoreBringsBothBackOnce`, `soDoesTheSalvageOfAnOnlyCopy` with the letter first, `aMergeGivesARunningJobNoPayloadOfASalvagedLetter` and `aRestoreKeepsASalvagedLetterBesideALaterEdit`. On real nodes the restore now gives 50 jobs and 50 letters.
