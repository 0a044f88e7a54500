# A pause applies late if a link was just cut

**Found by** an independent, model-run test of pauses under cut links. Open.

**How it showed.** In one run of 36 pauses on three nodes of a busy machine, three that were sent 50 ms into a cut were followed by a job for a poll made 1.14 to 1.22 s after the confirmation. With no cut, none was.
A policy should apply within a second. In the simulator the dispatcher had the pause after about 2 s.

**Cause.** A pause is confirmed at its commit, and waits for no dispatcher. One that was just cut from the control group's leader goes on by its old map. What ends that wait was not traced.

**No fix was tried.** A pause could be confirmed only once the queue's dispatchers have it or have lapsed, as a cancel is.

**Test.** `CutLinkTest.aPauseAppliesWithinASecondAtADispatcherThatWasJustCutFromTheControlLeader` is expected to fail. It passes without the cut.
