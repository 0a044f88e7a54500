# One completion's follow-ups take a queue ten times past its quota

**Open.** **Found by** an independent, model-run test on real nodes.

**How it shows.** An empty queue has a `queue_quota_bytes` of 100,000. One completion with 100 follow-ups of 10,000 bytes is answered `ok`, and the queue holds 1 MB. Of the same jobs in one enqueue, 10 are saved. The excess is at most one completion on each shard, which is 100 jobs and 1 MiB. The [manual](../../docs/operating/queue-quotas.md) now states that bound, where it used to promise one job.

**Cause,** by reading. Follow-ups are judged by their sum, as if they were one job, and a quota that has any room left admits one job of any size.

**Considered, not built.** Refusing them. Follow-ups are saved all or none, so a step whose follow-ups exceed the quota could never complete.

**Test.** `FollowUpQuotaTest.soDoTheFollowUpsOfOneCompletion`, expected to fail. The test above it passes, with the same jobs in one enqueue.
