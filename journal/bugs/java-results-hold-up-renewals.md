# A Java worker's renewals waited behind its large results

**Fixed in part. Found by** an independent check on a real node: 128 slots, leases of 30 s, results of 60 KB and an uplink of 1 Mbit/s. In 100 s about 245 runs of 171 jobs completed 52 to 68, and three healthy long jobs each started three times.

**Cause.** Every outcome was written at once to the dispatcher's connection. So a result for each slot, or a minute of the link, could be ahead of a renewal.

**Fix.** `LargeResults` lets out as many bytes as were confirmed in a second, and at least 128 KiB. The rest wait in the worker, which renews their leases. One that has no answer for 4 s counts no more, as its shard may be stopped.

| Uplink, one run each | Runs | Jobs | Completed in 100 s |
|---|---|---|---|
| 100 Mbit/s | 1,003 | 1,003 | All |
| 1 Mbit/s | 297 | 297 | 191 |
| 1 Mbit/s | 216 | 216 | 96 |
| 500 kbit/s | 176 | 150 | 39 |
| 1 Mbit/s, with at least 256 KiB, the first try | 211 | 201 | 100 |

**Still open.** At 500 kbit/s jobs run again, and the link carried 2.5 times the bytes of the completed results. By reading, a dispatcher whose answers are late passes for silent, so results also go to their shards. Then the rule of 4 s lets out more than the link carries.
A worker that is stopping sends all its results at once, as before.

**Options not built.** On the second connection a result could pass a subscription that names its lease as busy. Pacing by the socket would tell a thin link from a stopped shard, but needs a new path from the I/O threads.

**Cost.** After a quiet second, a burst of large results takes a few more round trips. Results for a stopped shard can hold up the other large ones by 4 s for each 128 KiB.

**Tests.** `LargeResultsTest.noLeaseRunsOutOnAThinUplink` failed without the fix. `norOnOneThatTakesSecondsForEachResult` is expected to fail.
