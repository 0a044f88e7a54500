# Ordered jobs passed a queue's quota

**Found by** an independent, model-run test of order keys.

**How it showed.** A quota of 30,000 bytes took 411 empty jobs of one key singly, and 491 in a batch.

**Cause.** A job was weighed before it got its `sequence`, so each one that was still being saved counted for too little.

**Fix.** `JobRecords.lengthOf` weighs a job as it will be stored. Enqueues and SQS moves both use it, and the disk quota counts the stored records themselves.

**Test.** `QueueQuotaTest.orderedJobsPassItByAJobAtMost`.

**A lead that led nowhere.** A shard can let a later request pass one that waits for its queue's quota. That breaks no client's order, because `Enqueues` has the jobs of one ID or key out in one batch at a time, and a batch is decided in order. This is from reading.
