# When most copies of a shard are lost

## The problem

Two of three disks were emptied while the third was behind. The shard resumed on the third's older log, took new jobs and reported itself well, with 200 saved jobs gone.
The manual said that it would wait for `accept-risk`.

A complete poll is safe because every committed entry is on a majority, of which someone still has it. The poll counted answers, and never asked whether
those who gave them still had anything. An empty replica's answer has to count, or a cluster could not return from a power cut with one disk replaced.

## Why the checks missed it

Every check stayed inside the promise, which is for a minority of lost disks. The model let only one node lose data. The simulator and the seeded tests of consensus both
*withheld* a second loss until the first was made good, because their audits would then have reported lost jobs. This journal even listed the case under "What it does not cover", while the manual
described behaviour that nobody had built or run. Outside a promise the system still owes something, namely to stop and say so, and nothing tested that.

The simulator now swaps a majority of the disks for empty ones, *and later puts them back*. A shard that waits loses nothing, so every audit stays as strict as it was.
One that carries on is caught, as the mutant `lost-majority-carries-on` shows.

## The rule

Each answer says how far its sender may have acknowledged entries that it knows it has lost: nowhere if it is intact, without bound from the loss until it settles, and
up to its floor until it has caught up. A voter is *unaccounted for* if no voter's log reaches that far. If such voters are a majority, nobody settles, and every replica
names them and the end of the best log that is left. The poll goes on, so putting one of the disks back ends the wait.

| Simpler rule | Why not |
|---|---|
| Count the empty logs | A replica that has settled and fetched one entry is not empty, and still lacks what it lost. The model's `WHOLE_ONCE_SETTLED` loses an entry in this way |
| Count the replicas that have not caught up since a loss | A new replica starts out like that, and notes on disk only a moment later that it has caught up. A power cut just after founding would need an operator |
| Go on if the survivor was the leader | It cannot know that the other two did not replace it |

## Accepting the risk

`accept-risk` used to settle a replica with no floor, in the highest term that it had heard. That had three faults, all found by reading.

- Two damaged replicas could outvote the best one. The floor is now the best voter's log.
- The lost disks may have known later terms. If one turned up, it could win an election and erase jobs saved *since*, or hold another entry under the same term and index.
  The term now jumps to the next multiple of ten million. Every replica, even one that was away, can then tell from the term alone that a loss was accepted,
  with no new stored field. A field in the membership would have done the same, but only after `raise-format`.
- A disk that turned up was overwritten, or its operator was told to empty it, though it may hold the very jobs that were given up. A replica whose log is from before the jump now refuses to drop
  an entry or to fetch the leader's state, and reports that it has diverged. It cannot tell where the histories part once the leader's log is gone, so one that was merely far behind reports it too.

If no voter has any log left, the replica with the longest founds the group anew.

The control group needed one thing more. Its best log may be older than the map that other nodes have cached, and a leader behind its own cache does nothing, so it would have stayed idle for good.
After an accepted loss the leader commits the latest cached map whole, [under a version that jumps too](bugs/returning-disk-rolls-back-map.md).

## The model

With three voters, three terms, two entries and two emptied disks on any nodes, [the model](returning-replica.md#the-model) holds in 18 million states. Without the rule it fails, as it does if a replica counts as whole once it has settled.
It has no `accept-risk` and no change of voters beside two losses. `LostMajorityTest` covers the first. In the simulator, `lost-majority-carries-on` was caught at seed 102, at 320d92b.

The new fault failed once in its first 2,000 seeds, and the fault was wrong. One of the nodes had said [farewell](farewell.md) before its disk was swapped, so its leader rightly
readmitted it. Putting two disks back was then a rollback of a majority, which nothing can detect. The fault now strikes only nodes that are well.
