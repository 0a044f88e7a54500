# A split that met a restart kept its range closed for a whole walk

**Found by** a fault test on five starved nodes, which killed them all during two splits. A fifth of the enqueues then hung for 77 and 90 s, though the new shards had leaders within 35.

**Cause.** How far the child's walks had got lived only in its leader's memory. A new leader began with the parent's index 0, and so read the status of every job again. If the parent had already stopped serving the range, that walk was the outage, and it grew with the backlog.

**Shown** in the simulated world, with 2,000 failed jobs and reads of 200 ms, by a restart just after the parent stops. The real run was not repeated, and it had a partial cut too, so this may not be all of its 90 s.

**Fix.** The child logs the parent's index at the end of each walk (`Note.Imported`), in an entry of its own, since a page may be committed in parts. Pages of a stopped range are also of the largest size.

| Restarted | Statuses read again | Until the range opens |
|---|---|---|
| The leader | 1,171, now 0 | 3.6 s, now 0.4 |
| All three nodes | 1,094, now 0 | 3.6 s, now 0.5 |

In one run on real processes, three nodes grew to six under a growing backlog, and all were killed twice amid the splits. Enqueues flowed again as soon as the nodes had started, which took about 20 s on four full cores, and all nine splits ended. The kills were not aimed at a stopped range, and the old code was not run beside it.

**Test.** `SplitRestartTest`, which fails without the fix.
