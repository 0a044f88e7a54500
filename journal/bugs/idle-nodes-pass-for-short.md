# Idle nodes passed for short, and hand-overs were called off halfway

**Found by** an independent, model-run trace of long waits, and a model-run review of the code, at c77f1a693.

**How it showed.** Neighbours took 45% of three nodes' CPU, and all stalled for 10 s. The leads that the stall moved never went home, and in three runs of five one node had them all.

**Cause.** A lag of 12 ms made a node short even at 12% busy. Neighbours cause such a lag whatever a node does, so no home seemed to have room.
Also, `SeatPlan` tested the heir's lag again at each step. The workers that arrive raise it, so the move was dropped, and begun again later.

**Fix.** A lag counts for at most twice the node's busy share, except as far as it exceeds twice the median node's lag. Without a busy share it counts in full. A hand-over that has begun goes on unless its heir stops or falls silent.

**Not chosen.** The prototype only capped the lag's load by the busy share. A node that is stopped for nine tenths of the time is never more than a tenth busy, and would then have kept its roles.

**Cost.** An otherwise idle node must lag by twice the median's lag more before it is short.

**Tests.** `RoomTest.rolesGoHomeWhereNeighboursMakeAllNodesLagAlike` and `.aSeatsHandOverIsFinishedThoughItsHeirLagsAsTheWorkersArrive`.
