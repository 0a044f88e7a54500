# One cut link kept jobs from the pollers at both its ends

**Found by** an independent, model-run test of partial cuts.

**How it showed.** Polls got no jobs for 22 s or more, though the third node reached both others.

**Cause.** The gateway's client asked the same witness again after each "it does not answer me", and that was often its own node. Also, an open poll never probed its dispatcher, so it could not tell a cut link from an empty queue.

**Fix.** After a no, the client asks the next witness. While polls are open, it probes their quiet dispatchers every second.

**Cost.** One probe a second from each client to each dispatcher at which it has an idle poll.

**Test.** `CutOffTest.anOpenPollAtOneEndOfACutLinkGetsJobsFromTheOther`.
