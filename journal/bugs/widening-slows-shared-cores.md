# Where nodes share their cores, more dispatchers slow a backlog of very many types

**Open.** **Found by** [the closing checks](../closing-checks-0.5.0.md#the-last-run).

**To reproduce it,** start three nodes of 512 MB on the same four cores. Enqueue 450,000 jobs, each of a type of its own, and drain them with one HTTP poller, 1,000 at a time.

**How it shows.** The script allows 60 s, in which 327,903 jobs ran. A copy that samples each thread's CPU then ran once on each of three builds, alone on the four cores:

| Build | Dispatchers | Drained | Dispatch threads' CPU in 6 s |
|---|---|---|---|
| 078c51e7 | 1 | All in 39 s | 2.4 to 3.0 s |
| 315969578 | 3 | 392,546 in 60 s | 5.2 to 6.2 s, once widened |
| 315969578 without `QueueWatch.widenForRoom` | 1 | All in 43 s | 2.5 to 3.1 s |

**Cause.** Since b08b86d1c a queue widens when [its dispatcher is short of room](../room.md) and some node is better off. Here the other nodes have no cores of their own to give. Each of three dispatchers then used nearly as much CPU as one had alone, and shards lost touch with them now and then. Why a third of the jobs costs a dispatcher that much was not traced.

**Not tried:** nodes with cores of their own, or fewer types.
