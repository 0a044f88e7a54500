# When an edit is confirmed

An edit of a policy, limit or schedule was confirmed as soon as the control group had it. Two nodes that were cut off with a shard's majority then
[started 841 paused jobs](bugs/pause-misses-cut-off-pair.md), and a new concurrency [missed a silent shard's leases](bugs/limit-set-while-a-shard-is-silent.md).

## Options

Only the last was built.

| Option | Against it |
|---|---|
| Nodes hold the map on a lease | All jobs stop whenever the control group is down |
| Wait for every node | One dead node forbids every pause |
| Wait until each shard's leader has the map | Its successor, or a dispatcher that comes back, may have an older one |
| The client, or the node that it called, asks every shard | It needs a connection to each leader, its own search for leaders and its own way round a cut link. Older clients would get nothing |
| Every shard logs every version of the map | A node that missed a change of no concern to jobs would be kept from serving |
| A dispatcher that hears of a later map stops until it has it | Thousands of edits in a row would stall a dispatcher that lags a little |
| **The control leader names an awaited version in its updates, and heartbeats say what is in force** | Each edit costs each shard a log entry, and each leader a heartbeat |

A version is in force at a shard once three things hold. Each has a test that failed with it taken out.

1. It is in the shard's log. A later leader serves nothing without that map, and opens no round with a dispatcher that lacks it.
2. Each dispatcher has said that it has the map, or has lapsed. One with no jobs and no open round is not waited for, or the retries of a dead one would delay every edit.
3. The open leases of newly limited types are under a horizon.

Nothing new is stored. A shard already logged a map version with each tick of a schedule, for the same reason, and a split's child inherits it.
The new messages are advisory, so no cluster format is needed. A leader of an earlier release counts once it has the map.

All edits wait, not only those that pause or limit, since one rule is simpler to state. An edit that changes nothing waits too, as it may repeat one that failed.

## Cost

Each row is 2,000 edits in a row over HTTP, of new policies, with all nodes on four cores of a busy machine. There was one run of each.

| Nodes | Build | Pauses: median, p99 | Concurrencies: median, p99 | Slowest of 200 just after a node is killed |
|---|---|---|---|---|
| 3 | 18101d19 | 5.3, 19 ms | 6.7, 27 ms | 53 ms |
| 3 | First version | 9.0, 43 ms | 12.3, 29 ms | 776 ms |
| 3 | eb4d2fbc | 6.4, 25 ms | 6.6, 20 ms | 768 ms |
| 8 | 18101d19 | 15.4, 49 ms | 31.9, 86 ms | 227 ms |
| 8 | eb4d2fbc | 21.6, 47 ms | 32.2, 72 ms | 812 ms |

The first version was partly profiled as it ran, and an earlier run of it had medians of 16 and 20 ms, against 7 and 6 ms. For each edit, its leaders worked out every policy's limits and searched for open leases.
What is left is mostly the copying and saving of the whole map, which was there before.

## The answer when a shard is silent

It is a `Redirect` that names the shards, because an older client would take a `Rejected` to mean that nothing was done. That client resends until its timeout, and reports an unknown result.
A new one fails after 8 s with `not_in_force`. Resending was the first plan, but the Java client's timeout is a minute, which is too long to keep an operator from the news that the pause holds elsewhere.

## Found on the way

A leader chose a schedule's ticks, read the index, and then made them by the map that it had before the read. It could thus make one after the deletion was confirmed, and log the older version again. It now looks again. `InForceTest.aLeaderThatWasReadingMakesNoTickOfADeletedSchedule` fails without that.
