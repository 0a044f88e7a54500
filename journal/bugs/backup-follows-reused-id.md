# A backup took a later job with the same ID for an ordered job's successor

**Found by** an independent, model-run test on real processes.

**How it showed.** During a slow backup, step 1 of a key completed, and steps 3 and 4 were added, the last with step 1's ID. The restored key ran 2 and then 4. If step 1 was instead redriven and died again before its ID was reused, its dead letter was not in the backup.

**Cause.** [An earlier fix](backup-leaves-gap-in-order-key.md) looked up each ordered job that had left its place by its ID, and copied what it found. A look-up gives only the latest job with an ID, which may be another one.

**Fix.** The backup reads again each queue that such a job has left, and copies the jobs whose `Lineage` shows them to be the same. The look-up now serves only to keep a [salvaged job](backup-drops-salvaged-ordered-jobs.md) in its place.

**Rejected.** Copying all that is new in those queues: jobs finish during that reading too, which would make new holes.

**Cost.** A queue whose ordered jobs finish during a backup is read once more. The time was not measured.

**Test.** `BackupOfReusedIdsTest`.

The reading has [since changed](backup-leaves-gap-in-order-key.md): it covers only later jobs, and finds salvaged ones too.
