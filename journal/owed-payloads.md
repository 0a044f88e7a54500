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
Payment needs no signal of its own. It starts when the debt has not grown for 3 s, unless it would lapse within a minute at its present pace. The newest spill goes first, since a drain takes the oldest. It rests in proportion if the log had a slow write meanwhile.

Two rules of trailing had to change:

- Trailing rests for up to 2 s when it saves little, which is exactly so when a stall begins. A test of the consensus model found a seed with no debt after 1.5 s. A spare that turns strained now ends the rest.
- A late commit calls on the spare, with whole entries. If every disk is strained that only adds bytes, so the leader then waits up to 100 ms. This follows the prototype's traces, and was not measured by itself.

**A wrong guess.** A test saw only 58% of a backlog put off, and we blamed that second rule. Changing it left the count the same to the job. The test's small log was short of room, and a leader without room trails nobody.

### When the disks are saturated

A test on real nodes found that nothing was put off just when it mattered most. Trailing stopped once the usual round trip reached 100 ms, which full queues cause. Three copies then kept the queues full, so one dip was enough for good.
Where every disk is strained, the leader now waits four of the spare's writes, up to 2 s.

Three nodes took 1,500 jobs of 15 KB a second into a backlog. A shim held each disk to 24 MB/s, and to 12 for five seconds. These are single runs on four busy cores, from 20 to 45 s after the dip.

| Build | Written, MB/s a node | Enqueue p50; p99, ms | Debt |
|---|---|---|---|
| c267454c | 22.7 | 623; 4,913 | None |
| With the longer wait | 16.0 | 26; 121 | Stands |

The longer wait alone left 3 to 6 of 8 seeds of the new test failing. A disk whose every write is slow reports no stalls, so leaders passed their shards among equally slow disks, and a handover that timed out could elect the debtor. A stall must now also be four times as long as the successor's writes. Real nodes still made three handovers in that run.

## What the simulator found

| Fault | Cause |
|---|---|
| Spill files stayed for ever, in 68 of 120 seeds | A file with only owed records has no bytes, and deletion was skipped when no bytes were to be freed |
| A debt stood for 60 s | A fetch that timed out counted as time spent in the log's way, and the rest was 15 times that |

Reading the manual found one more. It tells an operator to take the next disk once `/readyz` answers. But a debtor that leads passes on the cut entries in its own log, so a holder on an old disk could have the whole log and not the payloads.
A node that has just come back is therefore not ready while it owes what no majority has. Others stay ready, or one dead node would take all three out of a load balancer.

### A holder that did not know of the commit

Seed 9452 of the consensus model lost a payload with one lost disk. A holder had the last cut entry on disk, but restarted without knowing that it was committed. The other holder was wiped, the debtor led, and its log had moved on.
The first holder then fetched the debtor's state, which replaced the only whole copy. Invariant 2 had counted an entry on disk as kept. A written test of it failed on 8 seeds of 8.

| Fix | Result |
|---|---|
| [Cut only once the holders have the commit on disk](owed-payloads-saved-commit.patch) | Safe, but that takes two more writes. With writes of 120 ms, 4 seeds of 30 put off too little, against 1. A longer patience for the holders made failovers slower instead |
| **Each replica keeps where its last 16 terms ended, and a leader tells a follower that needs its state** | Nothing waits. The follower commits that much of its log, and applies it before it fetches |

Our first version of that left out the term of the commit index, which a new leader has not ended yet, and the seed still failed. With it, that seed and 1,000 fresh ones pass.
The fault was shown and mended in the model. No test takes the real store through it.

That left a holder that misses over 16 terms while the debt stands. It was a real loss: with 21 handovers, the written test ended with one copy on 8 seeds of 8, and that copy on the disk that may be lost.

| Fix | Result |
|---|---|
| Keep every term's end while in debt | Not built. The list is in each state record, which must fit its segment, and nothing limits how long a debt stands |
| Keep only the place of the last cut entry | Not built. One place is enough, but consensus cannot tell a cut entry from another, and a restart would have to work it out again from the index |
| **Forget old ends only while the replica lacks nothing, or a majority of others has it all** | Nothing is cut otherwise, so the ends that matter are then the oldest. Past 64, the newer ones give way |

A replica that is passed cut entries by a debtor could still need an end that gave way, and so could a debtor that restarted. [Both were shown and mended later](bugs/term-end-gives-way.md).

## Planted mistakes

| Mistake | The model's 150 random runs | Its written tests | The simulator |
|---|---|---|---|
| An entry is cut before its commit, and counts for it | 23 fail, but none did until we added a check for it | Pass | A saved job is lost, in the first two seeds |
| Any strained follower gets cut entries | 1 fails | Fail | 120 seeds pass |
| A debt may stand without a majority | Pass | Fail | Not run |
| A change of voters counts a debtor | Pass | Fail | Not run |
| A holder on an old disk counts | Pass | Fail | Not run |
| A debtor reports itself whole | Not noted | Fail | Not run |
| A restart forgets the debt | | `DebtTest` fails | 120 seeds pass |

So random runs are weak here. The invariants overlap: a wrongly cut payload is still owed, urgently and visibly, and a lost disk is refilled from the other holder. It takes two mistakes, or two disks, to lose a job, and the written tests carry the rest.

## Fault tests

| Run | Result |
|---|---|
| 3,000 runs of the consensus model, on the first version | All pass |
| 1,200 storms with slow disks, in which about 14,000 disks were to be wiped, rolled back or damaged, less those withheld to keep a good copy. Payloads were fetched in 983 | No job lost. One broke `STALE_IS_FINAL` under clock jumps |
| 1,200 more seeds of every weather | No job lost. One showed a waiting job as dispatched |
| 1,000 more storms, on the code as it landed. Payloads were fetched in 832 | All pass |
| `tidewater chaos` for ten faults at 400 sends a second, on a build that takes every disk for strained | No promise broken among 74,836 jobs. Its four cores were overloaded, so it missed eight of its ten failover times, and three promises had no case, which fails a run |

Neither failed seed involves a payload, as far as its report shows, and neither was traced further. Nor was one of the first 120, in which a script's job stayed because the script waited for another shard.

## Measurements

`brownout.json` at scale 1, with three nodes on the one disk of an otherwise idle 32-core virtual machine.

| Build | Machine, run | Enqueue p99; p99.9, ms | MB/s in the stall; in the recovery | p99 in the stall, the recovery and the last 30 s | Server CPU a job, µs |
|---|---|---|---|---|---|
| 187760d2, which cuts nothing | A, second | **85; 260: fails** | 400; 387 | 97, 230, 19 | 127 |
| The same, cutting | A, first | 16.8; 55: passes | 373; 282 | 19, 18, 40 | 126 |
| As it landed in 092ec5a5, but for other changes of that quarter of an hour | B, first | 18.1; 43: passes | 386; 274 | 19, 36, 7 | 124 |

These are single runs, and only the first two share a machine and a seed. They were not alternated, and the run that failed had the disk that the other had just used. Two passes do not show six of six.
Payloads were first put off about 20 s into the stall, so most of the gain is in the recovery. On B the cold start's slow writes also set it off, for a minute.

The first version's worst phase was the last, while it paid. Reading the code gave three causes, which we fixed together and did not trace:
it checked a whole spill's records in one turn of the loop, it listed them again at every tick while it waited for its turn, and it paid debts that the drain was about to take away.
B's recovery is the weak phase now. It read 57 MB/s, as the log was bypassing the page cache.

## What is not done

- **A debtor that leads has not been timed under load.** Each of its reads is a request to a holder, which reads the jobs singly, without [the passes in log order](write-once.md#draining). On a cold disk that drains more slowly.
- **An ID of over 48 bytes** was overlooked at a debtor that leads. That was worse than it seemed, and [is fixed](bugs/search-by-id-overlooked-owed-records.md).
- **After both holders are lost,** `Repair` gives up about 5,000 payloads a second, by its constants, and the empty replicas wait for that. A debt of millions would take many minutes.
- **Owing begins [after the disk has slowed down](owing-early.md),** and also on starved machines whose disks are idle.
- **A stall of an hour has not been run.** `DebtTest` holds a debt for a simulated minute.
- **A backup is slow while commits are.** With enqueues at 50 to 130 ms it read 400 jobs, or 6.5 MB, a second. By the code, it has one page in flight for the whole cluster, and each page waits for a commit. That was not measured apart.
- **A refill competes with the load.** On saturated disks and starved cores, an emptied node took 91 s to catch up in one run, and had not after 102 s in another. Neither lost a job.
- The planner does not know of debts. It repairs no shard sooner for one, and a preferred leader that owes does not get its shard until it has paid.
- The rehearsal has no cut entry, so that code is compiled when it is first needed.
