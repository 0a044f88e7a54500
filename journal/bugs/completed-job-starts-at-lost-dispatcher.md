# A completed job started at a dispatcher that had been written off

**Found by** following a lead from an independent, model-run test that checks a record of clients' requests under faults.

**How it showed.** After a one-way cut, a poll made 2 ms after a confirmed completion got that job again. That record fits [a gap that had since been closed](repeated-late-completion-confirms-early.md).
But the guarantees still allowed such a start, and a test showed one: the standby ran the job, its completion was confirmed, and the first dispatcher then handed it out.

**Cause.** A dispatcher that still hears its shard starts jobs for up to 700 ms after it has been written off, while those jobs go to the standby at once. Completions that came by way of a dispatcher waited for nothing, and nor did that of a recorded lease.

**Fix.** After a write-off or a change of leader, a dispatcher's completions of older jobs wait for the drops, until every dispatcher has answered or lapsed. So does every completion that a worker takes to the shard.

**Cost.** Those completions are confirmed up to 700 ms after a write-off, and up to about two seconds after a leader is lost with a dispatcher. No start waits for that.

**Test.** `RemovedJobTest.norOnceTheRunThatTheStandbyGaveItIsConfirmedAsComplete` and `norOnceThatRunIsRecordedAndItsShardConfirmsIt`. Both failed before.
