# Open: large workers take every node's connections, and keep later ones out

**Found by** `idle-workers.json`, whose 10,000 workers of 128 slots could not all connect to three nodes.

**Cause.** Under a limit of 20,000 open files a node takes 4,688 workers. A worker with 16 slots or more for each dispatcher subscribes at all of them, so more nodes make no more room.
The first guess, the limit alone, was half of it. With almost no jobs, 4,500 workers of 128 slots connected, and so did 10,000 of 8 slots, in one run each.

**No fix was built.** A full node would have to take back the connections of workers that have another. It cannot tell which those are unless they say so, and they would then have to divide their slots among the rest.

**Until then,** raise the limit on open files, and `--max-connections` if need be.

**Test,** expected to fail: `CrowdOfWorkersTest.largeWorkersShareTheNodesConnections`.
It failed six times of six, but does not isolate the cause: with workers of 8 slots it also failed, in one run that was not traced.
A first version started 600 workers at once. That passed with 8 slots, and failed only one time of two with 128.
