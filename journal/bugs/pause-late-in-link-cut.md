# A pause applied late if a link was cut

**Found by** an independent, model-run test of pauses under cut links.

**How it showed.** In one run of 36 pauses on three nodes of a busy machine, three that were sent 50 ms into a cut were followed by a job for a poll made 1.14 to 1.22 s after the confirmation. With no cut, none was.
A policy should apply within a second. In the simulator a pause was late 8 s into a cut too.

**Cause.** The control group's leader sent the map only straight to each node. One that did not get it went on by its old map until its heartbeats had failed three times and it asked another node.

**Fix.** The map, heartbeats and requests for that leader now [go round a cut link](cut-link-stops-limited-jobs.md). News of the map that has to be repeated, after 200 ms, goes round at once.
That covers a link that is cut in one direction, where the leader still hears the node and has no other reason for doubt.

**Rejected.** Confirming a pause only once every dispatcher has it. A dead one would then delay each confirmation.

**Cost.** Reminders and heartbeats for a dead node are also sent to a carrier. It needs cluster format 4.

**Test.** `CutLinkTest.aPauseAppliesWithinASecondAtADispatcherThatIsCutFromTheControlLeader`, of whose four cases three failed before, and `aNodeThatIsCutFromTheControlLeaderTakesAPolicy`, which failed too.
