# A merge kept a job's earlier stage

**Found by** an independent, model-run test of the plan for a disaster.

**How it showed.** Ninety jobs were restored. In the old cluster they then completed, died or began a long backoff. After its second backup was merged, all ninety ran at once.

**Cause.** A merge compared only payloads and redrives, and never matched a remembered ID or a finished record with a job.

**Fix.** A completion on either side ends the job, unless it waits behind another of its key, which would leave a hole. A failure, snooze or death is taken over in place, through the event `Advance`, so the job keeps its key and its place in line. A job under a recorded lease is left to its own outcome.

**Rejected.** Ending a job that the backup shows as cancelled. Purging the old cluster after a move would then empty the new one.

**Cost.** A restore looks each ID up among the finished records, if the shard has ever had any.

**Tests.** In `MergeTest`: `aJobIsKeptAtItsLaterStage` and `aJobThatIsKnownToHaveCompletedDoesNotRunAgain`.
