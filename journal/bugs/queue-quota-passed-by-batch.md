# One batch passed a queue's quota several times over

**Found by** an independent, model-run test. Under a quota of 1 MiB, 3.3 MiB of jobs were saved whose bytes were in their headers.

**Cause.** Between two recounts a leader added up only payloads. A recount also forgot the jobs that were admitted but not yet applied, so a slow commit let the quota be filled twice.

**Fix.** A job counts with its whole record from its admission on.

**Cost.** A job of a queue with a quota is encoded once more.

**Tests.** `QueueQuotaTest.oneBatchPassesAQueuesQuotaByAJobAtMost` and `jobsCountWhileTheirCommitIsSlow`.

**What it left** was that every shard could pass its share by one job, so a queue of large jobs held 450% of its quota. That is [fixed too](../queue-quotas.md): `QueueQuotaAcrossShardsTest.onlyOneOfManyLargeJobsPassesTheQuota`.
