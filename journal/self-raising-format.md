# The cluster's format raises itself

## The problem

A fix that stores something needs a new cluster format, and only `node raise-format` gave one. So an upgraded cluster ran without those fixes by default. One that 5226a23d had founded and 18101d19 ran
lost 199 of 199 jobs that it had confirmed after an `accept-risk` ([the bug](bugs/restart-forgets-fetch.md)). Some forty checks of the format each kept a second, worse path alive, and most of the log's tests ran on that path without saying so.

## Serving below format 4 is gone

The checks were deleted, with the two-step SQS move, the backup's reading order for it, and the detours for a split's pages. The readers stay. A node whose map is below 4 opens no shard.

| Who raises it to 4 | Outcome |
|---|---|
| Any new leader, at once | One upgraded node that wins an election stops every old node of a working cluster |
| A new leader that has heard from most members | An old straggler can win the lead, and then nobody raises anything |
| **A leader, where new nodes heed only new nodes' votes and entries** | Built. To lead is then the proof of a majority. A lone upgraded node waits and says why, and the old ones carry on |

The first two were weighed on paper. Real processes found two faults in the third. The waiting node was still a dispatcher, so its queues stood still: it now reports that it is stopping.
And two new nodes that ignored all of an old one's messages could never settle, so they do take its answers to their polls.

**A wrong guess: that a majority is enough after a full stop.** With one of three nodes dead, the two upgraded ones waited for it for the whole minute of the test. That is [the returning-replica rule](returning-replica.md), and not the format:
either disk may be an old copy. It was left as it is. An empty node under the dead ID ends the wait, and a dead member whose replicas have moved holds up nothing.

## Where the hold is kept

It must outlast restarts and leaders, in a form that 18101d19 reads and, as a leader, does not drop.

| Option | Outcome |
|---|---|
| An extension of the map | 18101d19 stops at it |
| A file on each node | Needs its own agreement on when it ends |
| A spare value in an old field | Kept by an old leader, but cannot be set through one |
| **A policy under a reserved name** | Built for the command. It works even before the first node is upgraded. It shows in `policy list`, and a restore leaves it out |
| **An advisory field of the heartbeat** | Built for the flag. It comes in the same message as the news that the node is upgraded, so there is no race. A flagged node that is down is awaited anyway |

A member counts as upgraded only while it answers and is not stopping. Its last heartbeat is not enough, since it may be on its way back to the old release.

## No gate can be forgotten

Reading the disk after a run would miss what was overwritten, and needs a parser for each file. Instead the codec shows each value to a watcher, behind an `assert`, so a running node pays nothing.
`HeldFormatTest` compares every value of 30 simulations and 200 model scripts with the declarations of 18101d19. It cannot see a new meaning in an old field, or bytes that bypass the codec. `scripts/check-upgrades.py` rolls real nodes back for those.

## Leases with no mark

Refusing them all would make every job that is running at an upgrade run again, and the Java client of 5226a23d could finish nothing through a shard. A lease's ID starts from a random 62-bit number, so a dispatcher or log that knows the ID has issued it.
An unmarked lease counts only then. The first version refused a completion that went straight to the shard before the lease was on record. It is now referred to the dispatcher.
