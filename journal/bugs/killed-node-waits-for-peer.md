# A killed node waits for a peer that is down

**Open, and kept,** since the alternative loses saved jobs.

A is down, B has been killed and is back, and C is up. In the safe case B's disk is intact. In its twin, A and B saved jobs while C was cut off, and B has come back on a copy of its disk from before that. B's disk and all that C knows are the same in both, and only A can tell.
Going on would lose those jobs with one bad disk, which the guarantees rule out. A graceful stop avoids the wait, as its [farewell](../farewell.md) leaves the proof with a peer. An emptied voter waits for a dead node that a move has listed for the same reason: that node may have become a voter since.

**What an operator should do.** Bring the node back that `status` names. If it is gone for good, run `node accept-risk`, which loses nothing if the killed node's disk is intact. Five copies ride out one dead node and one crash.

**Tests.** `ReturningReplicaTest.twoIntactReplicasServeThoughOneWasKilledWhileTheThirdIsDown` is expected to fail. `twoReplicasDoNotServeUntilTheOnlyOneWithTheEntriesIsBack` is its twin.
