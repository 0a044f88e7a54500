# The spare replica owes payloads

## The problem

In a stall of `brownout.json` three nodes write 400 MB/s of new blocks, and the recovery goes on at 370. That is all that a shared disk of the usual test machine sustains, and more than many cloud volumes give one node.
Of the slow enqueues, 98% overlapped slow log writes on two nodes. [Nothing but the payloads is large](stall-bytes.md), and only fewer bytes helped: an unsafe prototype, whose third replica heard of no job, passed 4 runs of 7 where the product passed none of 6.
[Twice](trailing-follower.md) [before](stall-bytes.md) we had turned this down, as a backlog would have two copies. It now has two only while a disk is the limit.

## The design

The [trailing follower](trailing-follower.md) already gets committed entries late and abridged. If its disk is *strained*, it now gets them *cut*: each job's description, and no record.
It indexes such a job like any other, with its whole length and with offset 0, where no record can lie. Nothing else in the store knows the difference:

| Need | Met by |
|---|---|
| Reading an owed job | The read fails as it does for damage, and a peer is asked before the caller is answered. So drains, look-ups, backups, catch-ups and splits are unchanged |
| Paying | Fetched records are *loose*, as mended ones are, and the checkpoint that rewrites a mended spill writes them |
| A payload that no peer has | It is handed to `Repair` as damaged, which finds it ruined, sends placeholders, and lets a salvage mend it |

### Invariants

1. **Only a committed entry is cut,** so no commit ever counts a cut copy. A later leader that counts one commits what was committed already. Elections need no change: the spare has every entry, and a leader needs no payload in order to decide.
2. **An entry is cut only while a majority of other voters is known to have it on disk, and to lack no payload at all.** Commit alone is not enough, as a holder may since have come back with an old disk. A follower says through which index it is whole, and the leader believes it only beyond the last entry that may be cut in its log.
3. **A debt may stand only while that majority does.** Each heartbeat says so. Without that word a replica pays, and reports trouble until it has. Thus "no replica reports trouble" still means that any one disk can go.
4. **A debt stays with one follower.** Debtors rank as spares before anything else, and are not handed the lead by choice. Two debtors would both have to pay.
5. **Whatever drops a copy first needs a whole majority:** a change of voters, the deletion of a replica that has left or was set aside, and `ok-to-stop`.

## Options that were not built

| Option | Against it |
|---|---|
| The spare gets nothing, and catches up later | No new mechanism at all. But when a holder fails, the shard stops until the whole backlog is copied |
| The spare keeps only the log's terms, as a witness | It must take new jobs while a holder is down, and would then need older ones put in before them. Spills, ID tables and lines are all in order of number |
| A short record in place of the whole one | Lengths are in statuses, tallies and queue quotas, which every replica must agree on |
| A debtor may not lead | It must, if it alone has the last entry. Handing over at once then needs a fit holder, and a second way to lead |
| A debtor that leads treats its debt as damage | The relay would pass over the whole backlog, and scan it again after each mend, at 5,000 jobs a second |
| Paying into the log, or in place | Records in the log belong to entries, and spills never change. Rewriting costs at most one more copy of a mixed spill's whole jobs |
| [Coded fragments](coded-fragments.md) | See there |

## When a disk is the limit

The signal is the log's own writes, timed on the writer's thread so that a busy loop does not pass for a slow disk. Writes of 10 ms or more fill a bucket that leaks 1% of the time, since the limit is on a p99. Each counts for at most 20 ms, so one hiccup is no reason.

Putting payloads off cures the symptom, so the signal cannot say when to stop. The verdict is held for 30 s, and for twice as long whenever it returns within that time, up to 8 minutes. A stall of an hour thus tries three copies about ten times, by arithmetic.
Payment needs no signal of its own. It starts when the debt has not grown for 3 s, newest spill first, since a drain takes the oldest. It rests in proportion if the log had a slow write meanwhile.

Two rules of trailing had to change:

- Trailing rests for up to 2 s when it saves little, which is exactly so when a stall begins. A test of the consensus model found a seed with no debt after 1.5 s. A spare that turns strained now ends the rest.
- A late commit calls on the spare, with whole entries. If every disk is strained that only adds bytes, so the leader then waits up to 100 ms. This follows the prototype's traces, and was not measured by itself.

**A wrong guess.** A test saw only 58% of a backlog put off, and we blamed that second rule. Changing it left the count the same to the job. The test's small log was short of room, and a leader without room trails nobody.

## What the simulator found

| Fault | Cause |
|---|---|
| Spill files stayed for ever, in 68 of 120 seeds | A file with only owed records has no bytes, and deletion was skipped when no bytes were to be freed |
| A debt stood for 60 s | A fetch that timed out counted as time spent in the log's way, and the rest was 15 times that |

