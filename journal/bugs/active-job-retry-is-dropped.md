# An Active Job retry was dropped as a duplicate

**Found by** an independent, model-run test of the clients.

**How it showed.** A program set its own `job_id`. One job failed, and its retry waited. A second job with that ID failed too, was completed, and was never retried.

**Cause.** A retry's ID came from the `job_id`, the executions and the earlier ID, which were the same for both jobs.

**Fix.** It comes from the running job's key and payload. Those are the same when the job runs again after a crash, and differ for any other job.

**Test.** `ActiveJobTest.norForThatOfAnEarlierJobWithItsId`.

**Cost.** A job that saved its retry and crashed under the old gem, and runs again under the new one, has two retries.
