# Short pauses in a failover

At 504f420 and 45,000 jobs/s, a graceful restart held enqueues for 330 to 482 ms, against a target of 100. After one cut-off, delivery took 1,527 ms, against 1,500.

## What was changed

These were built together, so there is no figure for each alone.

| Cause | Change |
|---|---|
| Between two leaders a redirect named nobody. The client searched and backed off, which took longer than the handover | A replica keeps requests until it knows a leader, for 100 ms at most |
| Each of the requests that came back together counted as a setback, and lengthened the client's pause | They count once |
| A router timed each request to a silent node by itself, while the client waited for the last of them | One silence ends all |
| A new leader listed its whole backlog before it answered anyone | It takes the latest 2,048 jobs at once, and the rest 50 ms later |
| A new leader relayed nothing until the old dispatcher had answered or been written off, which takes 1.1 s | No other dispatcher can hold a job of the new term, so those go to a standby at once |
| When a dispatcher returned, large workers took busy slots from the others, which then started nothing until they were within the rest | Only free slots move, and only once the newcomer has delivered a job |

## The same trap when a queue widens

Every run of `chaos/failover.json` had a wait of about 3 s just after its load tripled. The per-second log showed no healthy job starting at all.
The queue had gone from one dispatcher to three, and each worker cut the first to a third of its slots while slow jobs held nearly all of them.
The rule for a returning dispatcher now covers this too. Healthy jobs that waited over 100 ms fell from 69,625 in one run to 21,056 and 24,946 in two.
The longest wait only fell from 2.6 s to 2.3 and 2.4 s: the new dispatchers knew no type, and gave their few free slots to slow ones.
[They are now told](starved-types.md#a-dispatcher-that-knows-nothing). That did not end it here: at 388b255, on slower machines, 66,657 jobs
waited over 100 ms, and the longest 3.4 s.

## A cold JVM takes its shard back

With the worst delay traced for each 50 ms, a stop turned out to be nearly clean. The pause came about 11 s later, when the restarted node led again. Stack samples of its
slow rounds showed class loading, linking of lambdas and interpreted loops: a follower never runs the code of admission, relay or dispatch.

The node now runs three simulated nodes through two restarts and a crash, on a thread beside its start. The runs below had `chaos/failover.json`'s load,
on three 8-core virtual machines, at b2360f3 with 1 GB of the heap touched at the start, and then with two thirds of it.

| Worst of each restart, ms | Enqueue | First run |
|---|---|---|
| Without, at the return of leadership | 97, 98, 140 | 185, 164, 222 |
| With | 47, 59, 56 | 131, 308, 128 |
| Without, more heap touched, whole window | 161, 167, 136, 132, 168, 204 | 345, 223, 222, 202, 245, 256 |
| With | 127, 65, 71, 97, 68, 66 | 201, 127, 117, 114, 165, 162 |

The first two rows leave out stalls of the machine at other moments, of up to 210 ms for an enqueue.

On slower machines, where the calm worst was 172 ms, three restarts with the rehearsal still took 159 to 193 ms. We did not run those without it.
The target of 100 ms for a first run was met nowhere under this load. The late jobs are mostly those that waited for the new leader, and then 40 to 80 ms more.

It has a price. The server now ships the simulator's in-memory platform, 55 KB, and the compiler sees two kinds of disk and network where it saw one. With three nodes on
one machine, the one that had rehearsed used 3.3%, 1.4% and 0.6% more CPU than the mean of its peers, in three runs of 70 s. A node listened after 2.2 to 3.8 s
with it, and 2.4 to 4.4 s without. We took that cost to halve the pause. Nodes under four cores or 1 GB of heap skip it, since there it would compete with recovery,
and a machine may hold dozens of them. Leaving it out is one line in `ServerCommand`.

The JDK's [ahead-of-time cache](aot-cache.md) does much less. A first comparison of CPU was void:
`bench` had given each node three cores, so none rehearsed, and identical runs on one machine still cost 162 and 212 us a job.

## Does a trailing follower slow a failover?

It should not: a handover ends the trailing, a stopping node says that it is not ready, and the follower that an election needs has every committed entry.
In `TrailTest`'s simulated group, over eight seeds, the longest gap between commits was:

| ms | Trailing | With it turned off |
|---|---|---|
| The leader stops | 3 to 4 | 2 to 4 |
| It hands over to the spare follower | 3 to 4 | 2 to 4 |
| It falls silent | 369 to 456 | 362 to 452 |

The small payloads of `chaos/failover.json` are probably too few bytes to start the trailing, so it was also run with larger ones (run C in
[outside-check.md](outside-check.md#at-45000-jobs-a-second)). The nodes then sent 122 MB/s, where we reckon 117 with trailing and 143 without. Kills, pauses and restarts took about as long as with small jobs.

## Ready, but slow after an outage

After `old-majority`, enqueues once took 6.9 s on 2-core nodes that all said they were ready. On twelve cores shared with other work we saw 6.8 s, and the logs
showed the cause: only the last node to return has every entry, so that cold JVM leads all shards, just as clients send all that they held back for over ten seconds.
On an 8-core machine of their own, at 1,400 sends a second, the worst in the first second of readiness was 1.5, 2.2 and 2.5 s, and under 0.5 s three seconds later.
Nothing was changed. Readiness says that a node has caught up, and one that also meant "not busy" would take every node out of a load balancer at once.

## Still open

Three nodes on one 8-core machine stall at their first spill. At 3085932 that cost an election with no fault, and the logs blamed slow ID look-ups and the log's
writes. On twelve busy cores with the data in memory, throughput halved at the same moment, so we suspect the compiler and not the disk. It was not profiled.

## Later: the election's jitter, and the drain's meter

A follower stood after 350 ms of silence and up to 200 ms more, drawn at random. The earlier of two draws should win, but a trailing follower cannot, so the group waited for one draw alone. Pre-votes already settle ties,
so a first try now has a quarter of the jitter. The shortest silence is the same. The longest gap between commits in a simulated group of three, over 100 seeds:

| Median / worst, ms | Before | After |
|---|---|---|
| The leader is killed | 156 / 206 | 128 / 154 |
| It falls silent | 465 / 554 | 379 / 405 |
| The same with five voters, 2 ms apart | 414 / 554 | 380 / 415 |

On real nodes at 4,500 jobs/s and six shared cores, the slowest enqueue after a cut was 451 to 777 ms in four cuts before, and 453 to 684 in four after: no gain shows there. The client needs 450 ms of its own to give a node up, so that is now the floor.

When the node that was cut off was the dispatcher, healthy jobs waited 1.78 to 1.99 s in four cuts, though it was written off after 1.1 s. The last jobs of every age all started at about the same moment, which pointed to a rate and not a timeout.
They were over half a second old, so they counted as a backlog, and the drain's meter began them at its lowest rate. With jobs under 2 s old left unmetered, two cuts gave 1.32 and 1.36 s.
That exemption now holds only for 2 s after a write-off, so that the end of a real drain still yields to enqueues. In that form two cuts gave 1.44 and 1.69 s, the second while the cores were so busy that a calm wait took 68 ms.
The write-off's 1.1 s leaves little room under the target of 1.5.
