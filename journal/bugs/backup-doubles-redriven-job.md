# A job that was redriven during a backup was restored with a false dead letter

**Found by** an independent, model-run test of the operator's tools: 219 of 12,000 jobs, in one run.

**How it showed.** A live backup that was taken during redrives restored dead letters whose error starts with `displaced`, beside the live jobs with their IDs. Redriving one ran its job again.

**Cause.** The backup reads a job, which then dies and is redriven, and so gets a new number and a new time. If a dead letter that is still unread is redriven with it or later, the backup moves its end past both, and reads the first job again.
A restore knew a job by its time, so it took the two for different jobs.

**Fix.** From cluster format 4, a redriven job keeps the time at which its payload was first enqueued. Of two records with one ID and that time, a restore or a salvage keeps only the later.
That also covers a dead letter that was read before its redrive, and a merge that meets a job which has been redriven since its restore.

**Wrong guesses.** The backup cannot pass over the successors of what it has read, as it would need a list of those jobs. Nor may a restore drop every earlier job with the ID: that can be another job, which died.

**What stays.** Only the same payload gives way. If `run_again` changed it between the two reads, the old payload is kept as `displaced`, since a merge cannot tell that from an edit in its own cluster. [Lineages](../payload-identity.md) have since ended that.

**Cost.** About ten bytes for each redriven job. A restore reads up to four more records for a job whose ID is in use.

**Tests.** `BackupTest.aJobThatDiesAndIsRedrivenDuringTheBackupComesBackOnce` and `MergeTest.aJobIsOneJobHoweverOftenItIsRedriven`.
