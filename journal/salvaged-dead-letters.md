# What to do with a job on a disk that turns up

## The problem

After `accept-risk`, a salvage ran every job that the shard did not have. But a shard forgets a job when it finishes, so it cannot tell one that was lost from one that has run since.

Two rounds of bookkeeping tried to settle that. A `Survival` recorded the numbers that a survivor had kept, then those that a split had moved, then those that each salvage had covered, and salvages took turns so that each saw the last one's record.
Each round left a case: [a second loss](bugs/old-replica-reruns-finished-jobs.md), [a split](bugs/split-defeats-survival.md), [a child's copies](bugs/salvage-reruns-a-childs-copies.md), [a second disk or a restart](bugs/second-disk-reruns-salvaged-jobs.md).
At 18101d19 an independent, model-run test lost two disks while the third node was catching up. When one turned up, 15,507 of the 16,045 jobs completed since ran again. The survivor's record covered its log, and not what it had fetched.

Every such record must err towards running a job again, since a wrong one loses a job. So no round could be the last.

## Options

| Option | For | Against |
|---|---|---|
| Record the fetched numbers too, and each batch as it is saved | No operator | A third round. Damage and deposed leaders' tails still make numbers mean two jobs |
| Remember every job that finishes after a loss | Exact | A disk may turn up at any time, so the record grows for ever |
| Make salvage an offline command that writes a backup | Least code in the server | A merge of that backup has the same doubt, and an only copy would no longer mend itself |
| **Bring the jobs back as dead letters** | Needs no record. Nothing runs unasked, and nothing is left out on a guess | The operator must decide, and finished jobs are among the letters |

Only the last was built. In the same test none of 16,390 completed jobs then ran again, and none was lost.

## Decisions within it

**The sender decides.** Only the node that reads the files knows whether they were an only copy. The first plan was to go by the cluster's number of copies. But with one copy a split's parent and child also hold the same jobs for a while, and `Survival`s had covered those too.
A job now carries on only if its node is still the shard's only replica, the old replica had opened, and both its range and the map's hold the job.

**A parent's leftovers are letters too.** A parent that [has forgotten its handover](bugs/parent-forgets-handover.md) cannot tell the jobs that its child took from those that it has saved since. Making letters of them all caught jobs that had only just been confirmed, so those that its present leader had saved were let through.
That passed `SplitAndLossTest` only on its one seed: in seed 2 the leader changed before the map listed the child, and jobs that were confirmed after the loss became letters. So the first leader after a loss now logs the number at which the shard resumed.

**A dead letter stays what it was.** Marking it as salvaged would make `dead redrive --salvaged` run jobs that had failed for good.

**A replaced job makes one letter.** Its first record and its newest payload are read in either order, perhaps from two disks. The reader leaves the first out if it can read the newest. Merging them at the leader, as for an only copy, would have let the second disk add the stale payload again.

**Leaving a job out needs no room.** At first a full shard made the salvage wait. Its jobs would have finished meanwhile, and then filled it again as letters.

**It works at cluster format 4,** since lost members keep the format from rising. A leader of 18101d19 would ignore a flag that asks for salvaged letters only, and delete them all. So such a selection looks empty to it.

**The count is a bitmap in each spill's row.** It was first a field of each type's tally. But a tally is as of the last checkpoint, so it would have lagged behind each redrive.
The bitmap was at first written at format 4 too, in the wrong belief that 18101d19 skips an advisory field on disk as it does in a message. `HeldFormatTest` caught that. A row from before format 5 now gets its bitmap from the statuses as the node starts.

## Cost

A node that was merely down while a risk was accepted returns, as letters, the jobs that have finished meanwhile. They take room until they are deleted.
