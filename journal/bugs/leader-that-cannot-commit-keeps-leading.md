# A leader whose entries reached nobody kept its shard

**Found by** an independent, model-run test of replication.

**How it showed.** One node's link dropped packets of over 1,500 bytes. It kept leading, and 103 of 300 enqueues failed in a minute.

**Cause.** Leader and followers judged each other only by heartbeats, which are small and have their own connection.

**Fix.** There are two parts.

- A leader resigns when its entries have reached no majority for 2 s, if enough of its peers are willing to lead. Its node then shuns the lead for 30 s, and twice as long after each repeat, up to ten minutes. One that cannot resign reports trouble.
- Each connection for heartbeats carries 9 KB of padding at first, and every 4 s. A link that drops large packets is then as silent as a cut one.

**Wrong guess.** That watching the commit would do. A leader that no large enqueue reaches has nothing to commit. And a commit also waits for slow or full disks, which a new leader would not mend, so the test is whether entries arrive.

**Cost.** About 2.3 KB/s each way between a leader's node and each follower's, also when idle. A cluster whose links all have a wrong MTU no longer serves even small jobs.

**Tests.** `BlockedLeaderTest`, two of whose three tests failed in all 8 seeds without the fix, and `PeersTest`. On real processes no enqueue of 300 failed.
