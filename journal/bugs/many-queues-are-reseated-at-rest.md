# With 60,000 queues, idle nodes keep changing the map

**Open.** **Found by** [the closing checks](../closing-checks-0.5.0.md#earlier-reproductions).

**To reproduce it,** start three nodes of 1 GB on four busy cores, and enqueue one job into each of 60,000 queues. Start no worker. Watch the nodes' CPU, and their logs for "a queue is seated anew".

**How it shows.** From 10 s after the last enqueue, six spans of 10 s took 0.3, 0.7, 1.4, 0.3, 0.8 and 0.3 cores in all. The map reached version 129, and some seconds had over ten versions. A job of another queue still started in under 0.2 s. It was not tried on quiet cores.

**Cause, in part.** Each new map makes the relay work out the dispatchers of every queue again. In a profile of another run, at 1.6 cores, `Lanes.topologyChanged` had 139 of the log thread's 263 samples. Why idle queues are seated anew was not traced. One guess is that this very work makes a node lag, so that the planner moves queues off it.

**To try.** A map that changes only some queues' seats should reroute only those.
