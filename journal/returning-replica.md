# A replica that returns with an old or empty disk

## The problem

Raft assumes that a disk keeps what was synced. A restored backup or a replaced disk breaks that silently: entries are saved on A and B
while C is away, A goes down, B returns without them, and B and C elect a leader that never had them. Nothing on B's disk says
that it is old, so every start must be treated as suspect.

## The rule

A replica neither votes nor acknowledges until it has *settled*, in one of four ways.

| Way | Why it is safe | What it is for |
|---|---|---|
| Every node named by the most advanced log answers its poll | Whatever it helped commit or elect, another of them knows of. It takes their highest term, casts no vote in that term, and takes their longest log as a floor for candidates | Whole-cluster restarts |
| A leader commits an entry, appended after the poll, without it | A candidate that holds a forgotten vote stood before that entry existed, so a majority now refuses it | Five replicas with one down; a learner that replaces a dead node |
| A leader has kept its farewell | The two are a quorum, and the leader has stayed in its term. See [farewell.md](farewell.md) | A graceful restart while a peer is down |
| An operator accepts the risk | It is not | A peer that will never return; a [lost majority](lost-majority.md) |

A poll voids the asker's earlier acknowledgements and votes. Naming the asker's new life does not do that, since a delayed poll from an
older life would name that one again. So the leader or candidate issues the token, and replies echo it.

## Wrong guesses, found on paper

- **"A leader can readmit after a round of heartbeats."** With five replicas, a rival can hold the forgotten vote and collect the rest
  later. Only an entry makes the majority refuse that rival.
- **"Changing one voter at a time needs no joint stage."** Going from {A, B} to {A, B, D}, B and D commit the change without A. If B is
  then rolled back, it polls only A, which knows nothing of D. A change must reach a majority of the old voters too.
- **"Polling the voters is enough."** A node that is joining or leaving can be a candidate under a membership that no polled node has,
  holding the forgotten vote. So a change takes four entries: announced, joint, closing, stable. The first and third only name that
  node, so that polls include it. They cost two more commits for each change.
- **"The floor is the longest log heard."** A learner can hold entries that its leader sent but never synced, and can never be elected.
  Only voters' answers set the floor. A voter can lose such a tail too, so a replica that is below its floor and has no leader polls again.

## A wrong guess that the simulator found

**"An empty log's answer is an answer."** Seed 7714986 lost 36 committed entries with one old disk. The shard had moved from {1, 3, 6} to {3, 5, 6}
while 6 slept. Node 3 returned on a disk from before the move, and polled 1 and 6. Node 1 had deleted its replica, and the map had just given it a new,
empty one. It answered, 3 and 6 elected a leader, and only node 5 had the entries. An empty answer must count for a wiped voter, and the two look alike.

| Remedy | Outcome |
|---|---|
| An empty replica stays silent | A cluster would not return from a power cut with one disk wiped |
| Answers carry the floor | A floor that nobody can reach would pass from poll to poll for good |
| Every poll awaits every node in the map | A power cut during a move to a dead node would stop the shard |
| A *hollow* replica, which began empty and has not reached its floor, names the nodes in its map, and they are awaited too | Built. Its map is later than its leaving, since a replica is now deleted only once the map on disk has dropped it |

The first three were weighed on paper. The nodes at first travelled disguised in the answer's membership, and now have a field of their own.
The price is that a wiped voter, with no leader to readmit it, also waits for a dead node that a move has listed. The model has no node that leaves and returns.

That remedy had a fault of its own, in seed 5789. A hollow replica also passed on the membership in its own short log, which named a node that had left, and its peers waited for that
node for good. Only the nodes in its map are now awaited on its word. Its log's membership counts, like any other, only if that log is the longest.

## The model

[log-tier/consensus/model/check](../log-tier/consensus/model/check) searches [returning.pml](../log-tier/consensus/model/returning.pml) with spin. It asserts one leader
a term, that leaders hold all that was committed, and that no commit counts a copy known to be lost. For liveness it asserts that no
reachable state is stuck: some node could win if faults stopped. That is weaker than a proof under fair scheduling, and says nothing of timers.

| Voters | Terms | Entries | Faults | States | Result |
|---|---|---|---|---|---|
| 3 | 3 | 3 | 1 loss | 1.6 million | Holds |
| 3 | 3 | 2 | 2 losses | 0.7 million | Holds |
| 3 | 3 | 2 | 1 loss, 1 reboot | 17.9 million | Holds |
| 3 | 2 | 2 | 1 true copy of the disk restored, 1 reboot | 2.4 million | Holds |
| 5 | 2 | 1 | 1 loss | 1.6 million | Holds |
| 2 to 3 | 3 | 4 | 1 loss | 6.4 million | Holds |
| 3 to 2 | 2 | 5 | 1 loss | 8.5 million | Holds |
| 3 to 4 | 2 | 3 | 1 loss | 11.5 million | Holds |

A loss leaves one chosen node any prefix of its log. True copies at the larger sizes were tried first, and did not finish within a minute
each. The searches use hash compaction, so they could miss a state, with a tiny probability. Twelve planted mistakes, one for each
part of the rule, all fail. Losses on two of five nodes are covered only by the seeded runs.

## The code

Fifteen mistakes were planted in the Java code, one at a time. The tests at first missed three. Two, a vote cast before its sync and a
commit that counts an earlier term's entry, got scripts of their own. The third is still missed: not clearing a reused segment's header.
Random faults at first caught almost no mistake in this rule, since independent faults seldom line up. One compound fault, which
commits without some nodes and then leaves them alone with one that forgot, took "votes while unsettled" from 0 of 300 seeds to 51.

## What it does not cover

- A disk from when its node was the group's only voter names nobody to poll. Such a replica waits for the voters in its cluster map. If
  that map is as old, the founder asks its seeds ([founding.md](founding.md)). Only a cluster of one copy serves its old state.
- Two of three disks *rolled back* at once, or one rolled back and one lost. An old disk does not know that it is old. Two that are known to be lost [stop the shard](lost-majority.md).
- Memory restored from a snapshot of the machine, which brings back a settled replica.
