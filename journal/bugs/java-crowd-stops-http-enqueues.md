# Short-lived Java clients stopped plain HTTP enqueues

**Found by** an independent, model-run attempt to break [the bound on senders](short-lived-clients-kill-nodes.md), which caused it. After 8,400 or more Java clients in 80 s, 30 of 30 HTTP jobs ended as `unknown` on a healthy cluster of 512 MB nodes.

**Cause.** A gateway that had restarted, or been idle for five minutes, was a new sender like any other, and waited for room.

**Fix.** A gateway always sends origins, by which a shard knows it. A third share of the marks is for gateways alone. New Java clients still wait at the limit that docs/http.md states.

**Cost.** Four bytes a job between a gateway and a shard.

**Test.** `ResentEnqueueTest.aCrowdOfSendersLeavesRoomForANewGateway`.
