# Workers stayed with a cut-off node

**Found by** an independent, model-run test of the Python and Node.js clients.

**How it showed.** A node that had lost its peers answered every poll with an empty list, so its workers never turned to another. A test written for the fix showed Java workers stalling too, when both of a queue's dispatchers were cut off.

**Cause.** No part of a node knew that it was cut off.

**Fix.** `Reach` finds that out. A node that hears no leader pings replicas, and is cut off after a second without a majority of any shard. Then:

- The gateway fails open and new requests for jobs with 503, so clients of any version turn to the next node.
- The dispatcher ends polls with a redirect, never an empty list.
- Native clients are told, ask the queue's next dispatcher too, and look for a later map elsewhere.

Readiness and the control group's majority would both be the wrong test: the first fails at both ends of one cut link, and jobs flow without the second.

**Wrong guess.** That a fresh map would be enough for Java workers. A node is marked down only after 30 s.

**Cost.** Where every shard loses its majority, HTTP requests fail after about 2 s instead of waiting 15 s for one.

**A later fix.** A minority that held one shard's majority was not cut off, and still told its workers that the queue was empty. Refusing everything there would also stop the healthy shards where the others are really down.
So a node that reaches neither the control group nor some shard (`Isolation`) goes on giving out the jobs that it has, but ends a poll without any by a redirect. `nodesThatAreCutOffWithOneShardTellNoPollThatTheQueueIsEmpty` failed without that.

**What it leaves.** The side with the control group still answers "empty" beside a shard that it cannot reach (K49). `CutOffTest.norDoesTheSideWithTheControlGroup` is expected to fail.
That side cannot tell a shard that is cut off from one that is dead, and only an error moves a released HTTP client or an SQS SDK. So the same rule there would fail every idle poll at every node while one shard is dead.
So an empty reply there has only a hint, `Tidewater-Partial`, on which the Node.js and Python clients try their next node (`StoppedShardTest.aWorkerTriesItsNextNodeAfterAnEmptyReplyThatLacksAShard`).
It comes once the shard's nodes are marked as down, after 30 s. Older clients and SQS SDKs stay where they are.

**Tests.** `CutOffTest` and `CutOffGatewayTest`.
