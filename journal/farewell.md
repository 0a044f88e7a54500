# Restarting a node while a peer is down

## The problem

A returning replica must hear from every peer, or from a leader that can commit without it ([returning-replica.md](returning-replica.md)).
With one of three nodes down, neither can happen, so restarting a second node would stop the shard until the first is back.

The first answer was a *boot file* in `/dev/shm`, which named the last batch that the node had synced. A data directory that held that batch
was trusted at once. That is wrong. Stop a node, copy its directory, run it for a while in a container with its own `/dev/shm`, then put the copy
back and start it outside. The old boot file still names the copy's last batch, and vouches for it. With that one disk rolled back, 300 of 300 saved jobs were lost.

The file proved that nothing was acknowledged *by a life that could see the file*. No file, counter or mark on the node's own machine can do better,
since the node may have lived elsewhere in between.

## Why the checks missed it

- **The model left the boot file out.** Its row in the table of ways to settle was argued in one sentence, and only the other ways were searched.
  Added as a planted mistake, it fails within 180 states.
- **The simulator built the assumption in.** Each simulated drive had one boot file, which every life of the node saw. A fault model written by the author of a proof shares its blind spot.
- **Every backup was taken from a running node.** That life went on writing, so its boot file moved past the copy even in principle. The copy that
  fools a proof is the one taken while the node is stopped. The simulator now takes such copies, and the mutant `boot-file-vouches` plants the old bug.

## Options

All were weighed on paper, and only the last was built.

| Option | Outcome |
|---|---|
| No shortcut | Safe. A rolling restart with one node down becomes an outage |
| A mark of a clean stop, on disk | The copy has the mark too |
| A live peer remembers which life it last saw | A life can be rolled back within itself. Cut off from that peer, it may have elected the third node and saved jobs with it |
| A token on the disk and in a peer's memory, which the next life must have voided before it settles in any other way | A life on an empty or older disk knows of no token, and so voids nothing. A dead keeper would also block every other way of settling |
| A token with both peers, and either may honour it | One life redeems it at the first, and a copy at the second |
| **A farewell, kept by the leader for the rest of its term** | Built |

## The rule

As the last step of a graceful stop, a follower falls silent and tells its leader. If the two are a quorum, the leader notes that in memory. It answers
that node's next poll with a readmission, once, provided that its own term and the voters are unchanged. It need not still be leading.

It is safe because every quorum includes one of the two. The follower did nothing after its farewell, and the keeper has stayed in its term, so nobody has been
elected since and the keeper has every committed entry. Another life of the follower could have settled only by polling the keeper, which uses the farewell up,
or through a leader of a later term. So nobody has to remember to void anything: each other way of settling passes through the keeper by itself.
A farewell echoes the leader's round, as an acknowledgement does, so one that is delayed past a poll is void.

Nothing is written to disk, and the returning disk does not matter. It may be old or empty, since the readmission brings a floor.

## What it costs

A node that is *killed* while a peer is down now waits for that peer. It cannot be helped: no live node knows what the dead life did last.
With five copies a leader readmits it as before while one peer is down, and a farewell is of no use, since two are not a quorum. A sole voter listens for a second at every start.

## The model

[The model](returning-replica.md#the-model) lets any follower say farewell to its leader, and rolls one node back at any time.

| Voters | Terms | Entries | Faults | States | Result |
|---|---|---|---|---|---|
| 3 | 3 | 3 | 1 farewell, 1 loss | 80 million | Holds |
| 3 | 2 | 3 | 2 farewells, 1 true copy restored, which may be of the stopped node | 98 million | Holds |
| 3 | 2 | 2 | 1 farewell, 1 reboot, 2 losses | 60 million | Holds |
| 2 to 3 | 2 | 4 | 1 farewell, 1 loss | 15 million | Holds |
| 3 to 2 | 2 | 4 | 1 farewell, 1 loss | 129 million | Holds |
| 3 to 4 | 2 | 3 | 1 farewell, 1 loss | | Not finished in 15 minutes |

Four planted mistakes fail: the boot file, a farewell that is good twice, one that outlives its keeper's term, and one after which the follower carries on.
That a change of voters voids a farewell is argued only. It takes five nodes to matter, which is beyond these searches.

In the simulator, `boot-file-vouches` was caught at seed 37 and `farewell-used-twice` at seed 21, at 320d92b.
