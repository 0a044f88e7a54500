# A lost disk that turned up deleted waiting jobs by their remembered IDs

**Closed**, with all that it left, by [an import only adds](../import-only-adds.md). The rest describes the design before that.

**Found by** an independent, model-run test of salvage.

**How it showed.** 50 jobs completed on two disks that were then lost, and waited again after `accept-risk`. Once `remember_ms` was over, a producer used their IDs for new work, and was told `duplicate`. When one disk turned up, all 50 were gone.

**Cause.** A salvaged remembered ID ended the job that it had stood for, in `Merger.endCompletedBy` and again in `takeStandIn`. That is sound only while the shard takes no requests.

**The same mistake elsewhere.** A salvaged dead letter that had been redriven counted as a later stage of the waiting job, and took its place.

**Fix.** The leader asks whether a salvage holds the shard up. If not, a remembered ID or a finished job's record removes only a salvaged dead letter, which has answered for no repeat. And a dead letter takes the place of no unfinished job.

**Not chosen.** Sending no remembered IDs would free those that the shard has no job for. It would also miss nodes that run 0.3.0, and `Leftovers`. Removing the job while the hold lasts is a second rule, and `docs/damage.md` promises the simpler one.

**Cost.** Such a job runs again, as `docs/damage.md` says.

**What stays.** With one copy, any old files hold the shard up, even if it has served since they were written. So if a lost shard is restored from a backup, and its old disk is then copied under `damaged/`, the restored jobs that had completed are removed, as by a merge. A repeat that one of them had made a duplicate never runs.
Nothing stored tells those jobs from the ones that an interrupted salvage has saved. Sparing all that precede the leader's term was weighed and not built: after a restart in the middle of a salvage, it would bring back [lost-index-reruns-remembered-jobs](lost-index-reruns-remembered-jobs.md). A fix needs the shard to store whether it has served.

**Tests.** In `SalvagedLettersTest`, `aRememberedIdRemovesNoJobThatHasAnsweredForARepeat` and `norDoesALetterThatHadBeenRedriven` failed before. `aRememberedIdIsHeldAndEndsTheSalvagedLetterOfItsJob` guards what is kept. `SalvagedPayloadTest.anOnlyCopyThatTurnsUpRemovesNoJobThatABackupBroughtBack` is expected to fail.
`MergeTest.aReplacedJobThatIsRememberedAsCompletedIsLeftOut` sent an only copy's records to a shard that served. It now holds the shard up, as a real salvage does, and also checks that the ID is held.
