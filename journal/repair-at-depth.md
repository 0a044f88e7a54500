# Losing a node under a deep backlog

## The problem

A node that dies with a deep backlog leaves three shards on two copies for minutes. Should clients that generate IDs also keep new jobs off those shards?
I expected that to shorten the copy, which would have no new jobs to chase, and to spare enqueues the nodes that are busy copying.

## Both, measured

Nine machines of two cores in three zones held 144 million jobs of 64 bytes, 16 million a shard. 20,000 more arrived each second with generated IDs. One node was
killed for good in each trial, each time in another zone, so its three replicas went to the two nodes left there. The trials followed one another on one cluster.

| | Copy only | Also steer ([patch](repair-at-depth-steering.patch)) | Copy only, with rests |
|---|---|---|---|
| Nodes left | 8 | 6 | 7 |
| From the kill to three copies, 30 s of waiting included | 189 s | 261 s | 291 s |
| New jobs that went to a weakened shard | 32% | 0.07% | |
| Enqueue p99 of the median second, in the first 30 s of copying (15 to 40 ms before it) | 163 ms | 168 ms | 104 ms |

These are single runs on unequal machines, and the last 30 s of the steered one overlapped the start of the drain. So steering may not be slower, but it is not faster.
A copy moves about 100,000 jobs a second, and the 2,200 that a shard gains meanwhile hardly count. Nor does steering find quiet nodes: those that take the copies lead other shards.

Steering does keep new jobs off two copies. But those are 1.2 million beside the 48 million that are already there, and they are still on a majority. It does nothing for given IDs,
every producer would have to watch the map, and on three nodes every shard is weakened. **The cluster only copies.** Generated IDs still avoid a shard that has no leader.

## Rests between pages

Copying raises enqueue p99 on a small node, where it competes for the same two cores. The trial with rests paused for three times as long as each page took to apply, and asked for a page only
while half of the log's memory was free. That took a third off the latency and added half to the time on two copies, so it was dropped. Its later figures are void: the quota
still charged each job the 160 bytes of the old index, so the nodes that had taken copies counted as full. That constant also cost the first trial's receivers their leaderships
after 55 s of copying, from when its p99 fell to about 30 ms.

That accident points to the next thing to try: move leaderships off a node while it takes a copy.
