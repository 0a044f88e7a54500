# A node that had just been cut off gave a stale policy

**Found by** an independent, model-run test. It answered `paused: false` after a pause had been confirmed.

**Cause.** After a second with no answer from the control group, a node answered from its own map. A deposed leader also answered reads, of policies and of definitions, with no check that it still led. SQS confirms a setting that equals such a read.

**Fix.** Only the leader answers, after it has committed an entry. That entry is a map of version 0, which 0.3.0 also ignores, so a read changes no version. SQS sends need no such read, and `GetQueueUrl` falls back on its node's map for a queue that is there.

**Cost.** A read takes a commit of the control group, and fails while that is down. So does the list of all policies, and `ListQueues`. Each asks the leader for the map's version, and then takes no older map. A leader of 0.3.0 does not give that version.

**Test.** `RequestsTest.notEvenALeaderGivesAPolicyThatTheOthersMayHaveChanged`. The test that required the old answer now requires the refusal. `CutOffGatewayTest` covers the list.
