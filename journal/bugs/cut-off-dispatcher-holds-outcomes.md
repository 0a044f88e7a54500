# A cut-off dispatcher holds its workers' outcomes

**Found by** an independent, model-run record of clients' requests under faults, at c267454c.

**How it shows.** A node loses its peers, while Java workers still reach it. Its shards have new leaders within a second, but the completions that it was sent were confirmed only after up to 3.0 to 5.9 s, in five cuts of five on busy cores.
A type with a `concurrency` of 4 started nothing for 4.1 and 4.7 s, since its finished jobs kept their permits. In simulation, where no CPU is short, the completions take 4.08 s.

**Cause.** A dispatcher sends workers on to a silent shard only after 3 s (`Session.OUT_OF_TOUCH`), so that an election does not send them all round. It waits that long even when its node has found, after 1.5 s, that it is cut off.

**Fix.** A session whose round has ended is out of touch at once while the node is cut off.

| The slowest completion | Without | With that alone |
|---|---|---|
| Simulated, a node cut off both ways, three seeds | 4.08 s | 2.5 to 2.6 s |
| Simulated, it hears its peers but cannot send | 2.3 s | 2.3 s |
| Real nodes, one cut off; the loads differed | 3.0 to 5.9 s in five cuts | 2.8 to 3.5 s in six cuts of three nodes, and under 2 s in two short ones; 2.4 and 4.0 s on five nodes |
| Real nodes, two of five cut off | Not run | 4.5 and 4.6 s |

The client's `Helpers` also took a node that had said it was cut off for a way round. They now pass it over. That was not timed by itself, nor on real nodes.

**What it leaves.** The aim is one second, and a node needs 1.5 s to know that it is cut off.

**Test.** `CutOffTest.aCutOffDispatcherSendsItsWorkersOnWithTheirOutcomes`.
