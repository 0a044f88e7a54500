# Short-lived Node.js or Python clients ran the nodes out of heap

**Found by** an independent, model-run test of the clients. It came with [their fence](../http-resends.md). Each of 240,000 clients enqueued eight jobs, within 78 s, into an empty queue. Two of three nodes of 512 MB died, and again at each restart.

**Cause.** A shard kept a mark for every sender for five minutes, with no bound on their number. A start loaded them all again.

**Fix.** Past a count that follows from its memory, a leader makes no mark for a new client that has nothing in doubt. It records only that it has left one out, in one mark that stands for them all.
While that mark lasts, a resent job with no recorded answer is answered `unknown`. Clients say which jobs are resent. One that has ever resent always gets a mark, so its late copies undo nothing.
At twice the count, new senders that need a mark wait. That also bounds the marks of Java clients. The first form of this fix [reordered one ID's jobs](crowd-reorders-one-id.md) and [shut out gateways](java-crowd-stops-http-enqueues.md).

**Rejected.** Making every new client wait would stop such producers at some 25 a second for each shard, with no fault. Forgetting the oldest marks needs the time of each first try, and a new client's clock is not yet checked.
Freeing a mark at `close()` misses processes that just end.

**Cost.** During such a crowd, and for five minutes after, a job whose first try had no answer can end as `Unknown` after its whole timeout, for long-lived clients too.

**Tests.** `ResentEnqueueTest.aCrowdOfNewClientsIsServedInBoundedMemoryAndNoResendDoublesAJob` and `sendersThatNeedAMarkWaitForRoom`; `HttpProducersTest.aClientSaysWhichJobsItMayHaveSavedAlready`.

Two tests of the cost (K58) are expected to fail: `ResentEnqueueTest.aNewJavaClientIsServedSoonAfterTheCrowdHasGone` and `soIsAResendWhoseFirstTryNeverArrived`.
