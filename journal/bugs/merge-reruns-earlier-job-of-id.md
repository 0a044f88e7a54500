# A merge ran a completed job again, once a later job with its ID had finished too

**Found by** the reference model, at seed 830 with `--disasters`.

**How it showed.** A job was backed up and completed, under `keep_finished_ms`. Another with its ID then completed. A merge of the backup brought back the first, so the older payload ran last.

**Cause.** A merge read only the latest record of each ID.

**Fix.** For an unfinished job it reads on, back to the first job of that ID that was enqueued no earlier.

**Cost.** Such a job's merge reads every later record of its ID.

**Test.** `OlderBackupTest.aRecordShowsItsJobsCompletionThoughALaterJobHasOneToo`.
