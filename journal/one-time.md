# One cluster has one time

## The problem

A node kept to the middle of four peers' times and its own, and preferred peers that share its shards. So three neighbours outvoted the rest. On seven real nodes, three that were paused for 20 s stayed 20 s behind for good.

## Options

| Option | Result |
|---|---|
| Everybody follows the control group | On paper: two paused nodes would set the whole cluster back, and the script pauses exactly those |
| The later time wins if two nodes have it | On paper: right for pauses, but a few fast clocks would then end everybody's waits early |
| Keep the local vote, and ask everybody past 250 ms | Built. It passed every pause, and failed two of seven drifts, by up to 1.2 s in 15 s. A drift of 80 ms a second spread from neighbour to neighbour, and never showed 250 |
| Never move by a local vote, and ask everybody past 50 ms | Built. One of seven drifts still failed: the first nodes asked only each other, so nobody showed them a difference |
| **The same, and a node also asks whoever asks it with a different time** | Chosen. All 14 cases of `OneTimeTest` pass, on 5 to 100 nodes |

## The design

- A node still asks four peers a second. One is its parent in a tree of the live members, with 32 children to a node, so no group is closed.
- A difference of over 50 ms makes it ask the *arbiters*: all live members, or an even sample of 31, the same at every node. Only their middle moves its time.
- While a peer is ahead in such a dispute, the peers that agree with the node do not confirm its time, as they may have been paused with it.

With up to five nodes the four peers are all the arbiters, so little changes there.

## A copy carries the time

A standby's jobs are dated by its primary's clock. Each page now has the primary's time, and a standby that is over 250 ms off sets its whole cluster to that, by the count of resets that `accept-clocks` uses.
Shifting every stored time at the promotion was the other way, and would have rewritten the backlog. The difference from the standby's own machines shows as a gap.

A restore moves the time up to its backup's, and never back.

## Cost

A dispute costs each node that sees it up to 31 questions, and their connections. At rest there are as many messages as before, and a node may have one more connection.
