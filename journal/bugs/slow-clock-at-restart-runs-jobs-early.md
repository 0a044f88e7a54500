# One slow clock at a restart made jobs run and expire early

**Found by** an independent, model-run test.

**How it showed.** Five nodes restarted in turn, the first with its clock 12 s slow. With three up the cluster served by that clock, and later jumped forward.

**Cause.** A time needed most of the five voters, silent ones included. Two right clocks were not that, so the third node took the guess of the first two.

**Fix.** Once a node has waited a second for its peers, the voters are those that answer, and at least three. Two right clocks then outvote one wrong one. A time that most clocks have never shown is a guess, and gives way to them at once, not after the usual minute.

**Wrong guess.** The first of those two rules passed the test, but not on real processes, where jobs still ran early. The test now allows the third node 200 ms, not 1.5 s.

**Test.** `ClusterTimeTest.soDoesTheThirdOfFive`, which failed before the fix.

**Not chosen.** A guess could be reported as not agreed. But two nodes that guess differently would then never meet.
