# Requests that were answered 403 had taken effect

**Found by** an independent, model-run test of the connectors. `DeleteQueue` by a queue's own admin destroyed 100 messages and was then refused. A batch of outcomes got a bare 403, and had completed a job.

**Cause.** `DeleteQueue` purged, and then cleared the whole policy. That would lift the queue's quota, which takes a wider right.
The client splits outcomes by dispatcher and by size, and the refusal of one part failed the whole call.

**Fix.** A deleted queue keeps its quota, so both steps need the same right. A call of outcomes fails only if all were refused. Otherwise a forbidden one is `stale`, as the manual says.

**Cost.** Nobody's `DeleteQueue` removes a quota any more.

**Tests.** `TokensTest.aQueuesAdminDeletesItAndItsQuotaStays` and `forbiddenOutcomesDoNotHideOneThatTookEffect`.
