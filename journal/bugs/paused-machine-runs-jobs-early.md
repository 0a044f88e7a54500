# A paused machine made delayed jobs run early

**Closed** by [steady cluster time](../steady-cluster-time.md), with what this entry leaves open.

**Found by** an independent, model-run test.

**How it showed.** One node of three stood still for 8 s with both of its clocks. It then led a shard by a time 8 s behind, and 71 of 408 delayed jobs ran early.

**Cause.** A node doubted its time only if its two clocks parted. Otherwise it asked its peers every 30 s.

**Fix.** Nodes compare every second, so the interval for a node at rest is gone. They also compare as an election begins, and at once if a peer's question shows a later time.
When a peer's agreed time has jumped ahead, a node agrees anew, as at its start, and holds back consensus messages meanwhile. It drops earlier answers, which a monotonic clock that stood still would take for fresh.
Between two nodes the later time then wins. At first it won after [a creep](slewing-clock-drags-its-peer.md) too, which was wrong.

**Test.** `ClusterTimeTest.aMachineWhoseClocksStoodStillTakesItsPeersTime`, which failed before the fix.

**Cost.** Up to eight small messages a second from each node.

**Left.** A node that keeps its lead through the pause, as with one copy, stamps requests by its old time until a peer's answer comes. Nothing on the machine shows the pause, so it cannot give such a job its right time. `ClusterTimeTest.aJobThatItSavesAtOnceGetsItsWholeDelay` is expected to fail.

| Option, weighed on paper | Against it |
|---|---|
| Ask a peer before each delay, retry and snooze | A shard of one copy would wait for other nodes, and must go on by its own time if none answers |
| After the jump, put off what was dated since the last comparison | It could work. The leader must keep a list of those jobs, and rewrite them before any starts. A crash in between loses the list |
| Catch up slowly instead of jumping | Every delay in that time is shortened |
