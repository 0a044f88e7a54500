# Producers route by the hash of the job's ID

## The problem

Dedup must be exact however deep the original lies, and traffic is skewed: one type of 4,000 can carry half of it.

## Options for the key

Compared on paper; only the last was built.

| Key | Load | Dedup | Batches |
|---|---|---|---|
| Type | One shard takes the hot type | Only if a repeat names the same type | Large |
| None: any shard | Even, and avoids sick shards | Needs a second, global index | Large |
| Hash of the ID | Even | Local to one shard | Split over every shard |

The hash costs batching, and a job with a given ID must wait for its own shard's election. A generated ID gets both back: the client draws
UUIDs, 32 at most, until one lands on a healthy shard, and on the shard whose batch is filling. It changes shard every 256 KB and after every
flush, so load stays even. The first version avoided a shard whose leader had died for as long as that node was away, since no waiting job
made it look for the new one. A draw that hits such a shard now starts a slow search.

Batches matter this much. One I/O thread at each end of a loopback connection, 5 KB jobs, two runs on a busy 32-core machine:

| Shape | Jobs/s | CPU a job, both ends |
|---|---|---|
| A new connection for each job | 2,400 and 2,900 | 466 and 370 us |
| One job at a time | 5,200 and 7,400 | 143 and 92 us |
| One job a frame, 64 in flight | 175,000 and 273,000 | 9.0 and 5.2 us |
| 20 jobs a frame | 387,000 and 488,000 | 4.4 and 3.5 us |

The cost is in wake-ups and system calls, not in bytes or frames. So the client never waits to fill a frame, and everything that is ready
at one wake-up goes in one write. The same figures removed beats from busy connections and put timers on a common grid.

## A thousand nodes

A producer with given IDs sooner or later needs every leader. The design's sketch was to route through any node. At first that was not built:

- Every payload would cross the network once more, and a lone job would pay the second row above twice.
- The entry nodes would be connected all-to-all. With 3,000 producers a node would hold about 2,000 sockets in place of 3,000.
- Back-pressure through the socket would end at the entry node, where one slow shard would hold up all the others.

The client bounds its connections instead, at 512, and the longest idle makes way. Generated IDs keep to the leaders that are connected:
against 1,000 fake nodes with a bound of 256, 5,000 jobs took fewer than 276 dials. Given IDs past the bound pay for a new connection on
a share of 1 - bound / leaders of their batches, at the first row's price and more with TLS. Such a producer should raise the bound.
On 1,008 real nodes, ten such producers at the default bound kept up with 2,000 jobs/s, at an enqueue p99 of 235 ms on shared cores; no run separated what the dials cost.
That was after two costs that grew with the square of the cluster were removed: every search stirred every shard, and each looked through every connection.
Past the bound a client now goes through other nodes after all, in a way that answers the second and third objections: see [circles.md](circles.md).
