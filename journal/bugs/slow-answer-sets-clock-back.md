# A slow answer set a right clock back, and a retry ran early

**Found by** simulator seed 2300000841 (`NOTHING_EARLY`). With no clock fault, a retry that was due in 300 ms was relayed after 60.

**Cause.** A node started in a partition, and heard the time from one peer only, by a slow round trip. Half of that trip made the peer's clock seem 270 ms behind. Of two clocks the node takes the earlier,
and it did not ask whether they differed at all. It dated the failure by that time, and the next leader judged it by the right one.

**Fix.** A node keeps its own clock if the one that it would choose agrees with it, within the reading's error.

**Test.** `TimeVoteTest.anAnswerThatWasSlowOnItsWayBackDoesNotSetARightClockBack`.
