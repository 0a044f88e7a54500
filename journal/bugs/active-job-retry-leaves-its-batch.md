# An Active Job retry left its batch, its order key and its tenant

**Found by** an independent, model-run test of the clients.

**How it showed.** Three of six parts failed once under `retry_on`. The final job ran with six completed parts when three had done their work.

**Cause.** The retry was a new job that had only a queue and a priority, and the part was then completed.

**Fix.** `Execution` saves the retry, and knows the running job.

| The job | Its retry | Why not otherwise |
|---|---|---|
| A part | `run_again` on the part itself | A failure cannot carry Active Job's counts or new arguments |
| Has an order key, or is a final job and a part | A failure with the retry's wait. The attempt stands in for the count of executions | Such a job takes no `run_again` |
| Any other | A new job, with the tenant and headers | It may change its queue and priority |

A snooze was rejected for the second kind, as nothing would count it and the retries would never end. If such a job's retry has other arguments, it is still a new job, behind the others of its key or outside its batch.

**Test.** In `ActiveJobTest`: `aFinalJobWaitsForAPartsRetries`, `soDoesTheNextJobOfAnOrderKey` and `aRetryKeepsItsTenant`.

**Cost.** The first two kinds ignore a retry's `queue` and `priority`. The second is also bound by its policy's attempts.
