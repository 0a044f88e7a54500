# A Java worker's renewals waited behind its large results

**Fixed** by [a connection for renewals](../renewals-beside-the-work.md#java-renewals-pass-the-results). **Found by** an independent check on a real node: 128 slots, leases of 30 s, results of 60 KB and an uplink of 1 Mbit/s. In 100 s about 245 runs of 171 jobs completed 52 to 68, and three healthy long jobs each started three times.

**Cause.** Every outcome was written at once to the dispatcher's connection. So a result for each slot, or a minute of the link, could be ahead of a renewal.

**Attempt, undone.** 5444184f let out as many bytes as were confirmed in a second, and at least 128 KiB. The rest waited in the worker, which renewed their leases. One that had no answer for 4 s counted no more, as its shard might be stopped.

| Uplink, one run each | Runs | Jobs | Completed in 100 s |
|---|---|---|---|
| 100 Mbit/s | 1,003 | 1,003 | All |
| 1 Mbit/s | 297 | 297 | 191 |
| 1 Mbit/s | 216 | 216 | 96 |
| 500 kbit/s | 176 | 150 | 39 |
| 1 Mbit/s, with at least 256 KiB, the first try | 211 | 201 | 100 |

At 500 kbit/s jobs still ran again, and the link carried 2.5 times the bytes of the completed results. By reading, a dispatcher whose answers are late passes for silent, so results also go to their shards. Then the rule of 4 s let out more than the link carried.
It was undone because [it made finished jobs run again beside a stopped shard](stopped-shard-holds-up-java-results.md), even on a fast link.

**Options not built then.** On the second connection a result could pass a subscription that names its lease as busy. Pacing by the socket would tell a thin link from a stopped shard, but needs a new path from the I/O threads.

**Test.** `LargeResultsTest.noLeaseRunsOutOnAThinUplink`.
