# Founding a group exactly once

A Raft group starts with one voter. If that node is wiped and founds the group again, two logs share one name, and the second can
overwrite jobs. An empty disk cannot tell whether it has founded anything, so the order to found must be good for one use.

## Options

These were weighed on paper, and the last built.

- **All three replicas start with the same first entry.** Any two wiped nodes then form a majority of an empty log.
- **Found, record that in the map, then grow.** The order names the founder's boot, a random number for each life, so it cannot be
  used twice. But a founder that is wiped after the record and before it has grown leaves a shard that owns hashes and has no
  voter. Control cannot tell that from a shard which did grow and took jobs, so it may not replace it.
- **Own no hashes until grown.** The group is listed as `forming`, with the founder's boot, and moves to `shards` only when its
  leader reports all its voters. No client can have reached it before, so control may drop it at any time for a fresh ID. There
  is no step to get stuck in, and the child of a split is the same thing with a parent.

The control group has nobody to order it, so `init` asks every seed first. Of two `init`s at once, the one at the higher address gives way.
(At first both refused, each saying that the other was founding, and nobody did.)
No shard takes its range until the control group has grown too, or the founder's death would leave a cluster that runs but can
never change.

## What went wrong

- A removed node could run on for ever, in 6 of 200 seeds of the grow-and-shrink test. It had missed the news, and every control
  node and seed that it knew had been removed as well. A node that finds no leader now also asks members at random.
- A node whose cached map was damaged opened no replica until the control leader had confirmed a new one, so that a stale map
  could not make it delete a live replica. The simulator showed the deadlock: the leader could need that node's answer. Only
  deleting has to wait.
- A disk rolled back to the moment when its node was the only voter has nobody to poll. Such a replica now listens for a second
  and waits for the voters that its map names. Asking without waiting was not enough ([simulator.md](simulator.md), seed 135036).
- That left the control group, whose map names no peer between `init` and the first join. A founder on a disk from then led alone.
  It could acknowledge changes that were later discarded, and a map of its own could outnumber the real one under the same cluster ID.
  Its disk cannot tell that case from a power cut just after `init`, but with three or five copies waiting is free: no shard opens until
  the control group has grown. So it now needs what `init` needed, a word from every seed, and from every member too, that they know
  no later map. With nobody to ask it waits for an operator. `init` is answered, and nodes are let in, only once the first map is on disk,
  so a disk with a log and no map is dropped unread. A cluster of one copy is exempt: a lone node must serve after a reboot, and
  nothing can tell it that its only disk is old.

## Identity

An ID that control hands out would be small, but founders need IDs before there is a control group. A hash of the address would
survive a wipe, but collides as soon as an address is reused. So the ID is given, or random below a billion. A node that takes
over a silent member's address marks that member as lost at once.
