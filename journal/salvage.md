# Getting jobs back from a damaged replica

## The problem

A damaged index made a node move its index, log and spill files to `damaged/`, and delete them once each of its shards showed a leader. With two indexes damaged, that leader was the third copy, which was behind.
The only files with the missing jobs were deleted within seconds. With one copy the files stayed, and nothing could read them.

The earlier checks never damaged more than a minority, and the simulator wiped the disk where the server moved files aside. So the code that deleted them had run only in cases where deleting was right.

## Options

| Option | For | Against |
|---|---|---|
| Rebuild the index in place, and let that replica stand for election once a risk is accepted | Jobs keep their keys, and nothing is copied | Without the index nobody knows exactly which jobs had finished, so the replica differs from its peers at the same log position. Every rule of consensus would need a third kind of replica. It also has to follow each change of the store's layout |
| Enqueue the jobs again through a client | No new request | Attempts, dead letters and remembered IDs are lost, and the simulator cannot run it |
| **Send the jobs, with their states, to the shard's leader** | Salvaged state never touches consensus. Splits, moves and two salvagers at once need nothing special. `restore` uses the same request | Keys change, and the bytes are written again |

Only the third was built.

## Decisions within it

**The node keeps its log.** It used to lose its terms, its votes and the control group with the index. Now the log is copied, and a shard whose log reaches back to its start is rebuilt exactly, with no operator.

**When to delete.** "Once this replica has caught up" deadlocks on a disk that is over half full, as the old files take the room. The node instead asks the leader, which answers after a commit. Such an answer with no accepted loss means that a majority has
every job, whether or not this replica is part of it. That alone deadlocked too, once the old files counted against the quota (seed 22090281 at 9457a99c): the other followers were full, so the commit needed this replica, which needed the room.
The node therefore [makes room as it catches up](#making-room-without-giving-up-a-copy). The accepted loss is read from the term, so a node that was down at the time learns of it too.

**Which jobs had finished.** Spill files keep finished jobs until they are trimmed. Finishing is final, so any readable row or log entry that says so can be believed, however stale the rest is. The absence of a row is never believed, since the index may have a hole.
A remembered ID is stored as a job with no payload. If its state is unreadable it becomes a dead letter, so that no worker gets an empty job.

**One job for an ID.** The first idea was to send the newest first, and let the usual check drop the rest. That drops the wrong job when the surviving copy still has an ID's earlier one. So the leader compares enqueue times, and the later job wins. The other [becomes a dead letter](bugs/merge-drops-earlier-job.md).

**Files are read in no useful order.** Kept segments and copied spill files alternate, so a job's later payload may be met before the job. It then came back as a fresh job, without its attempts, delay or death.
Sorting the files by number would not have been enough, as a spill file groups its records by type. A payload now takes its job's status from the old index, whichever comes first.

**The end of a kept segment** is always searched for records. A last batch with a damaged header looks just like what the file's previous use left, and its jobs were missed.

**One copy does not wait for an operator** when only the index was lost, as no job is at risk. It holds the shard's requests until the salvage ends, since `saved` and "not found" could both be wrong before that.

## Room for the old files

At first `damaged/` lay outside the quota, and in about one seed of 5,000 it left a node no room to start, mostly after several losses of one index in a row. The simulator skipped its quota check at such times and enlarged the disk. Both excuses are gone.

- The old files count against the quota. If they make the node full, its log shrinks to four segments and its ballast gives way. Segments that already have two names are linked, and not copied.
- A salvage may use the reserve, as a file's jobs exist twice until it is deleted.
- A moved log in which no shard added a job is deleted when a new log is needed.
- For its first 5 s a node with old files takes jobs only if its ballast stays whole. So the next loss either finds no job to set aside, or a ballast to pay for a new log.

We tried the last rule three ways, in storms altered to damage indexes often and to have small disks half the time.

| The ballast is kept | Seeds | Failures |
|---|---|---|
| Never | 1,000 | 5. The two that we read had no room to start |
| Until the old files are gone | 600 | 1. A shard needed the replica in order to commit, and only a commit frees the old files |
| For 5 s | 1,000 | 1, a refusal by a node that its old files had filled. Since then the log shrinks for a full file system too |

Asking the leaders before the node has a log would end the problem for good, but needs a second, smaller kind of node. It was not built.

## Making room without giving up a copy

The first cure for that deadlock let a leader answer after 3 s without a commit. The node deleted everything, and the leader had the only copy until the catch-up ended.
That broke the rule never to delete what could bring saved jobs back, and it did so even where the node had room for both copies.

| Option | Against it |
|---|---|
| Wait for an operator | A full cluster with one damaged index and one small disk would never drain |
| Delete only when the node is short of room | It is the same risk, taken less often |
| Link the old files into the new replica | The new index would have to trust files that it did not write |
| **Delete each old file once the new replica has durably stored every number in it** | The half-fetched replica becomes worth keeping |

A catch-up goes in order of number, and so do the files, so the node needs room for only a few files more than one copy. No timeout is involved.

The half-fetched replica has an empty log, so after an accepted loss it would have followed the new leader and dropped the jobs that it had just taken over. A marker in the old folder therefore makes it diverge,
whatever its log holds. It is then set aside and salvaged like any other. `SalvageTest` wipes the leader at 30%, 50% and 90% of such a catch-up.

Those few files' room was not always there. In 1 of 1,200 storms altered to fill disks and damage indexes (at 8e724ff4), the old replica had used its reserve, and the new one could not spill its first page.
After the five seconds in which it is kept for a new log, the ballast now gives up its share of the quota to such a catch-up.

## What it leaves

- A finished job [comes back if every record of its end is lost](bugs/salvage-lacks-every-finish.md). That [others did too](bugs/salvage-reruns-completed-jobs.md) is fixed.
- The copy of the old log and the old index go only at the end. A node that has no room beside even those waits for more disk, and `status` says so.
- A diverged replica sets all the node's replicas aside, because they share an index. It waits until the others are well.

Three more have been fixed since: [a payload could pass for a job](bugs/salvage-invents-jobs.md), [a full node with a damaged index could not start](bugs/full-node-cannot-start-anew.md), and [the copy of a damaged log could pass the quota](bugs/damaged-log-copy-passes-quota.md).

The first test found a fault in consensus: a replica that had just installed a checkpoint from before the accepted loss took a late heartbeat as proof that it had diverged.
The planted bug is `old-files-deleted-after-loss`.

## A shard that failed to form

Seed 40162027 at 2bf055e5, one of 50,000, made a finished job again although no loss was accepted. A node set its files aside while a new shard was forming, and the map then dropped that shard.
Salvage took any unlisted shard for one that the map had lost, and with no range to go by it claimed other shards' jobs too. A damaged batch names no shard, and `SalvageTest` shows the fault with one.
A shard is dropped only before its split starts, so it has no jobs, and a higher ID is always listed in the same change. Its files are now simply deleted. A shard above the map's highest ID is still salvaged.
