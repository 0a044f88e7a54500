# Replaced payloads filled a queue's quota

**Found by** an independent, model-run test of queue quotas.

**How it showed.** Forty jobs of 100 KB each got a new payload by `run_again`. A quota of 8 MB then refused every new job, though one copy of each came to half of it.

**Cause.** A job keeps its first record beside that of its newest payload, and both counted.

**Fix.** From cluster format 6, such a job's status says that its first record is free of the quota. It has to say so, since the sums that 0.3.0 stored include that record.

**Cost.** The first record stays on disk until its job goes, and counts in the disk quota and a type's bytes. So a queue whose payloads shrink can take more disk than its quota. A job that was edited before the upgrade counts twice until its status next changes.

**Test.** `QueueQuotaTest.replacedPayloadsDoNotFillAQueuesQuota`.
