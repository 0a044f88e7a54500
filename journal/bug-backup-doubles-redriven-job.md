# A job that is redriven during a backup can be restored with a false dead letter

**Found by** an independent, model-run test of the operator's tools: 219 of 12,000 jobs, in one run.

**Open.** A live backup that is taken during redrives restores dead letters whose error starts with `displaced`, beside the live jobs with their IDs.

**Cause.** The backup reads a job, which then dies and is redriven, and so gets a new number and a new time. If a dead letter that is still unread is redriven with it or later, the backup [moves its end](backup.md) past both, and reads the first job again.
A restore knows a job by its time, so it takes the two for different jobs, and the earlier gives way.

**What it costs.** No job is lost. But a redrive of that dead letter, once the live job has finished, runs the job again.

**No fix was tried.** The backup could pass over the successors of jobs that it has read, if a record said which job it carries on for.

**Test.** `BackupTest.aJobThatDiesAndIsRedrivenDuringTheBackupComesBackOnce` is expected to fail. It passes without the second dead letter.
