# With 60,000 queues, idle nodes keep changing the map

**Open.** **Found by** [the closing checks](../closing-checks-0.5.0.md#earlier-reproductions).

**To reproduce it,** start three nodes of 1 GB on four cores, and enqueue one job into each of 60,000 queues, in batches of 1,000. Start no worker. Watch the nodes' CPU, and their logs for "a queue is seated anew".

**How it shows.** On busy cores, from 10 s after the last enqueue, six spans of 10 s took 0.3, 0.7, 1.4, 0.3, 0.8 and 0.3 cores in all. The map reached version 129, and some seconds had over ten versions. A job of another queue still started in under 0.2 s.

**Cause.** `LogTier.receive` counts a whole batch for its first job's queue, as 0.4.0 did. A queue with one job thus passes for a busy one, and is given a seat in the map. It loses that once its load has faded. Each new map makes the relay work out the dispatchers of every queue again: `Lanes.topologyChanged` had 139 of a log thread's 263 samples.

Our first guess was wrong: that this work makes a node lag, so that the planner moves queues off it.

**Tried.** [This patch](many-queues-are-reseated-at-rest.patch) counts each job for its own queue. Each side ran once at 315969578, alone on four cores:

| | Changes of a seat | Last map version | Cores in six spans of 10 s |
|---|---|---|---|
| As it is | 314 | 77 | 0.4, 1.1, 0.9, 0.2, 0.2, 0.2 |
| With the patch | 0 | 5 | 0.3, 0.4, 0.3, 0.3, 0.3, 0.2 |

It came too late for 0.5.0, and has no test. Its cost was not measured: a batch whose queues alternate takes a look-up in a map for each job.

**Also to try.** A map that changes only some queues' seats should reroute only those.
