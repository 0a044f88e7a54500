# A node that hears its peers but cannot send to them stays ready, and hangs every call

**Fixed. Found by** a check of bad links on real processes, which dropped one node's packets to its peers' port.

**How it showed.** `/readyz` stayed at 200, and 24 of 24 enqueues at that node failed after 15 s. Nothing was lost.

**Cause.** A node sends only on connections that it dials, so this one still heard its shards' leaders. `Reach` took that as proof that it reached them, and sent no ping. Readiness did not ask `Reach` at all.

**Fix.** A leader to which the connection has broken does not count (`Control.hasLeaderInReach`), and a node that is cut off is not ready.
That only starts the pings. The verdict is as before, a second with no answer from any shard's majority, so a node whose connections are whole behaves as it did.

**Rerun.** `/readyz` was 503, and all 24 enqueues got "cut off" at once.

**Sooner.** A connection breaks only after 5 s of silence, so that took 6 to 7 s. A node that leads nothing now also starts the pings once a heartbeat to the control group has had no answer for 200 ms. My first try took any word of that group's leader for an answer, but the leader calls on a silent node unasked.
The fear had been that a busy node would then turn clients away. But the verdict still takes a second with no pong from any majority, and pongs travel with the leaders' heartbeats. That was reasoned, and not tried on overloaded machines.

On three real nodes it was unready after 2.0 and 2.1 s. `/v1/stats` at a healthy node, which had given 503 in 3 of 8 tries, answered 32 of 32. That was probably mended by 5d02d1b4, since which a client asks another node.

**Cost.** A node without shards is now also not ready while it is cut off.

**Test.** `CutOffTest.aNodeThatHearsItsPeersButCannotSendIsCutOffAndNotReadyUntilItCan`, which fails without the fix. `andSaysSoWithinTwoSeconds` covers the time.
