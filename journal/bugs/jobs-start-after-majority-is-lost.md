# Jobs started over a second after their shard had lost its majority (K31)

**Found by** `chaos` seed 575277, in which the surviving node handed out two jobs 1.03 and 1.14 s into an outage.

**Wrong guess.** That the starved machine was to blame. The simulator shows it in three seeds of three.

**Cause.** Two waits added up. A leader resigns after half a second without a majority, and fed its dispatchers until then. They went on for another 600 ms of silence.

**Fix.** A leader that resigns ends its dispatchers' rounds at once. It does so by a gap in its numbers, which 0.3.0 understands too.

**Cost.** Its successor must send again the jobs that those dispatchers had buffered.

[A start lease](../start-lease.md) has since replaced this fix.

**Test.** `CutOffTest.aNodeThatHasLostItsPeersStartsNoJobASecondLater`, which failed before.
