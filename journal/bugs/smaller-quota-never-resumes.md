# After the quota was lowered, enqueues never resumed

**Found by** an independent, model-run test. Nodes were restarted with less quota than they held, and drained. One job in twenty was delayed, and enqueues were still refused.

**Cause.** The jobs that stayed kept every file. Only compaction could free those, and it may write only within the quota, which the garbage alone exceeded.

**Fix.** While a node holds more than a lowered quota allows, only the file system limits its compactions.

**Cost.** Such a node grows by one file's live jobs for a moment, before the old files go.

**Test.** `DiskSpaceTest.enqueuesResumeAfterTheQuotaIsLoweredThoughAFewJobsStayInEveryFile`.
