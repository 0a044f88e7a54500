# The closing record of 0.5.0

Do the promises hold for clients while nodes fail under load? A tester who wrote none of the code recorded all that clients sent and got back, and checked it with programs that use nothing of the product.

No saved job was lost. Two wrong answers were found and fixed: [a backup could hold a chain's step and its follow-up](bugs/backup-forks-chain.md), and [a token's old secret outlasted its overlap](#an-old-secret-outlasted-its-overlap).
**Rules about time failed on full cores, above all [after a restart of every node](#after-a-restart-of-every-node).** One alarm about a limit is [undecided](#two-starts-after-a-limit-was-lowered).

The first seven runs come first, with 422,195 jobs and 53 faults. Then [a second tester](#damage-debts-full-quotas-and-rotation), who wrote none of the code either, added promises and faults.
In [the last ten runs](#after-the-last-fixes) nothing was lost and no answer was wrong. Four passed every rule, and six broke only rules about time and turns.

## Method

Real nodes of 512 MB ran in network namespaces, and shared eight cores with the load. That was about 350 jobs a second through Java, HTTP and SQS, with leases, cancels, limits, order keys, schedules and bulk operations.
From seed 8202 on it also had batches, chains and limited tenants, and a fault started a backup unless one was running. Each whole backup was restored into a new node, which was listed and then ran its batches.

| Fault | What was done |
|---|---|
| Kill, freeze | SIGKILL of a minority or of all; SIGSTOP for 1.5 to 8 s |
| Cut | One way, both ways, or between some nodes only |
| Large packets | Those over 1,400 bytes were dropped for 8 to 12 s, between a node and its peers, or in 8202 also its clients |
| Wipe in debt | Some disks were slowed, and a flood of 24 KB jobs ran until 300 copies were owed. Then a node that owed none of that shard was killed and emptied |
| Starving | A node shared one core with eight busy loops for 10 to 14 s |
| Join, drain | One node each |

Faults were planted in copies of the records. They tripped all 36 rules for features that had cases, all 24 for batches, chains and tenants, all 9 for restores, and 35 of the general rules. The other general rules were not shown to fail.

## Runs

Seeds 8201 to 8205 ran at fb0cd42df, and the last two at c98f8f807, which has the fix. No seed was run twice. "Saved" leaves out follow-ups and floods.

| Seed | Nodes, copies | Saved | Faults | Owed at the wipe | Backups whole | Median idle CPU | Alarms |
|---|---|---|---|---|---|---|---|
| 8201 | 3 to 5, 3 | 44,224 | 10 | | | 13% | 3 |
| 8202 | 3 to 4, 3 | 71,088 | 9 | 333 | 2 of 3 | 4% | 124 |
| 8203 | 5, 5 | 70,447 | 7 | 0, so it missed its aim | 4 of 4 | 5% | 0 |
| 8204 | 3, 3 | 68,279 | 9 | 431 | 6 of 7 | 10% | 13 |
| 8205 | 5 to 6, 5 | 74,402 | 5 | 303 | **0 of 3** | 0% | **819** |
| 8206 | 3, 3 | 50,629 | 7 | 487 | 4 of 5 | 2% | 2 |
| 8207 | 5, 3 | 43,126 | 6 | | 5 of 5 | 13% | 1 |

After 8203 some chains were made longer, as none had outlasted a backup, and after 8204 the flood was made faster. The tester's own builds shared the cores during 8205 to 8207.

## The alarms

| Seed | Alarm | What the trace showed |
|---|---|---|
| 8204 | 8 of 434 restored chains went on from two places | The bug above. After the fix, none of 682 did |
| 8204 | A final job was left awaiting, and so was in four backups (5 alarms) | The load's fault. It resent over HTTP with no `Tidewater-Sender`. The first try had got no definite answer as a node was cut off, and a second job was made just as the cut healed, after the batch had ended. [The manual](../docs/reference/http.md#resending-exactly) allows that |
| 8206 | A retry came early | The recorder's fault, by the times. A cut made one attempt run twice, and both failed. It pairs confirmations by job and attempt, and gave the second's `ok` to the first. The next start came just when the second had asked |
| 8202 | 120 replies were 408 | The documented answer to a body that takes 10 s, here as large packets were dropped. The rule does not know it |
| 8202 | Two offers were 1.5 and 3.6 s late | Both were replies to polls that had been open while those packets were dropped |
| 8201, 8202 | Offers after 1.4 and 2.0 s, and a look-up of 2.8 s, soon after a join | In 8201 shards were still splitting, and the log's threads waited for a core half of the time or more. Those of 8202 were not traced further |
| 8201, 8205 to 8207 | A lower priority was passed 13 to 29 times, six times in all, 2 to 4 s after a fault | It fits [the known issue](bugs/first-lower-priority-turn-is-late.md). The reads were not timed |
| 8205 | 57 Java enqueues were `unknown` after 60 s, 2 leases were lost in a drain, a job first arrived as attempt 2, and 757 other alarms were of lateness or idle slots | Six nodes had no idle CPU. After all were killed they took 39 s to be ready, and jobs waited up to 69 s. Where sampled, dispatchers waited for a core ten times as long as they ran. The alarms were not traced one by one |

No rule was loosened, so the three that are the recorder's own will come again.

Every backup that failed said so. Two found their node dead, and two ended as it was cut off. In 8205 one was given up after 90 s with 6 MB, and one got no answer from a shard for 15 s.
Whole backups took 3 to 41 s under these faults.

No rule bounds a wait during a fault. Outside 8205, the longest were 13 s with clients' large packets dropped, 9 s when all nodes were killed or a peer's large packets were dropped, 8 s beside a starved node, and 7 s for HTTP pollers in a freeze or a cut.

## Damage, debts, full quotas and rotation

The load gained state that outlives several faults: batches that stay open for up to a minute, with nested ones, timeouts and redrives, whose progress is read all the time; a tenant that is paused for the whole run, with order keys behind it; and tenants whose limits change.

| Fault | What was done |
|---|---|
| Damage | In a minority's `wal/`, `index/`, `spill/` and `control/`: bits flipped, up to 30 KB overwritten, files cut short, or a folder deleted. Files were also overwritten under a running node |
| A loss in debt | Once 300 copies were owed, a node that held them was wiped, damaged or put back to an old copy, or two of five were. Just before or after, the leader was killed, stopped, frozen or cut off, all nodes were killed, a node joined, or a holder was removed |
| Full quota | A flood ran until it was refused, and another fault followed. Refused jobs were sent again |
| Rotation | With TLS and tokens, a token, the cluster's secret, a revoked certificate and the authority were rotated in turn, as the manual says, all through the other faults. Some workers' tokens named their queues |

That made 32 more rules. Faults planted in copies of the records tripped all 30 for long batches, tenants and secrets, all 26 for flows and quotas, and all 9 for restores.

These runs had six cores, or eight for the first two, and the tester's builds shared them in 8406 to 8408. "C1" means that the nodes ran without the optimising compiler, to leave CPU over. Most runs had only a part of the load, for the same reason. The recorder failed at its first start of 8408, before any fault.

| Seed | Commit | Nodes, copies | Faults | Saved | Owed at each loss | Median idle CPU | Alarms |
|---|---|---|---|---|---|---|---|
| 8301 | 2f13388d4 | 3 to 4, 3 | 10 general | over 55,000 | | 17% | 17 |
| 8302 | | 5, 5 | 7 general | over 59,000 | | 14% | 0 |
| 8401 | | 3, 3 | 3 restarts of all | 49,642 | | 3% | **235** |
| 8402 | | 3, 3 | 10, mostly damage | 57,767 | | 7% | 3 |
| 8403 | | 3, 3 | 5 in debt | 14,293 | 300 to 739 | 14% | 0 |
| 8404 | | 3, 3 | 10, with rotation | 34,851 | | 5% | **130** |
| 8405 | | 4 to 6, 3 | 8: moves, damage, debt | 27,640 | unknown, 372 | 3% | 1 |
| 8406, C1 | | 5, 5 | 9: damage, debt | 14,418 | about 440 | 23% | 0 |
| 8407, C1 | 36ec35bd6 | 4, 3 | 13 of all kinds | 97,427 | unknown, 707, 155 | 4% | 1 |
| 8408, C1 | | 3, 3 | 6 at a full quota | 22,209 | | 24% | 0 |
| 8409, C1 | d992544a3 | 3 to 5, 3 | 4 in debt, with joins and removals | 12,679 | 2,603, 0, 1,273, 0 | 35% | 0 |
| 8410, C1 | | 3, 3 | 4 restarts of all | 63,262 | | 26% | 3 |
| 8411, an experiment | 49e982178 | 3, 3 | 3 restarts of all | 50,661 | | 3% | **182** |
| 8412, C1 | bf2114063 | 5, 3 | 7, with rotation | 36,713 | 342 | 3% | 3 |
| 8413, C1 | | 5, 5 | 5 in debt, four with two disks lost | 17,079 | 0, and 486 to 1,615 | 31% | 0 |
| 8414, C1 | 4eef56fd8 | 3 to 5, 3 | 17 of all kinds | 19,428 | | 54% | 0 |

All but four alarms were of lateness. Apart from restarts of all nodes, they were two lower priorities passed 19 and 20 times (8402), two offers after 1.1 and 1.2 s (8405, 8407), and three look-ups of up to 3 s, 6 s after a wipe (8412). Those were not traced further.

### An old secret outlasted its overlap

In 8404 a rotated token's old secret saved three jobs, up to 0.8 s after the latest time at which its overlap can have ended. A node applied that time only when it read its files again, which is every two seconds and waits behind the index's upkeep.
Since 67e25d854 each check of a secret goes by the clock. Open connections are still closed at the next reading.

### After a restart of every node

Seed 8301 had 16 look-ups of over 2 s, and a free order key that stood idle for 1.1 s, 4 to 9 s after the cluster was ready again. Its record was not kept, so 8401 dealt that fault alone, and showed both. There are two causes.

**The compilers.** For the first 8 s after they were ready, three new JVMs spent 2.5 of the six cores on compiling (8411), while clients sent all that they had held back. With C1 alone that was 0.7 cores, no key stood idle and no offer was late (8410).

**Look-ups wait in line.** A connection has four under way at most, since a reply may be megabytes, and each waits for a commit. Those that piled up in the outage drain in order, at little more than the rate at which new ones come. Seed 8411 raised that to 64, and the node's own limit to 128.

| Seed | Compiler | Look-ups at once | The last slow look-up of the Java client ended, after each restart was over |
|---|---|---|---|
| 8401 | Both | 4 | 8.5, 9.4 and 15.5 s |
| 8411 | Both | 64 | 0, 1.4 and 4.1 s |
| 8410 | C1 | 4 | 3.7, 4.6, 2.4 and 3.6 s |

The higher limits were not kept, as they would let replies fill a small node's memory. A fix would charge a look-up by the size of its job, once that is known.

### Two starts after a limit was lowered

In 8411, once in 16,876 starts, a Java worker began two jobs of one order key 1.33 s after a change of `key_concurrency` from 2 to 1 was confirmed. The rule allows a second between a lease and its start.
The change had been sent 10 s earlier, as all nodes stopped. These were that queue's first deliveries after the restart, the cores were 1% idle, and other commits took seconds. So they fit leases that were granted before the change was in force, which is allowed. The record does not have the time of a grant, so this is not proven.

## After the last fixes

These had fresh seeds, both compilers, and eight cores that nothing else used. The disk was shared. They saved 369,181 jobs through 76 faults, and no run is left out.

| Seed | Commit | Nodes, copies | Load | Faults | Saved | Median idle CPU | Backups whole | Alarms |
|---|---|---|---|---|---|---|---|---|
| 8501 | 315969578 | 3, 3 | All | 8 general | 78,735 | 13% | 3 of 5 | 6 slow look-ups; a lower priority passed 13 to 30 times, thrice |
| 8502 | | 5, 5 | All | 8 general | 73,916 | 6% | 2 of 4 | 4 slow look-ups |
| 8503 | | 3, 3 | Part | 8: damage, and losses with 1,561 to 2,005 owed | 20,287 | 26% | 3 of 8 | None |
| 8504 | | 5, 5 | Part | 8: damage, and two disks lost with 32 to 667 owed | 26,171 | 10% | 4 of 8 | 4 slow look-ups |
| 8505 | c10206dcd | 3, 3 | Part | 9, and 14 steps of rotation | 29,471 | 33% | 8 of 11 | None |
| 8506 | 7043b15ac | 3, 3 | Part | 5 at a full quota | 17,652 | 38% | 3 of 5 | None |
| 8507 | | 5 to 6, 3 | Part, wide queues | 9, with moves | 28,816 | 5% | 5 of 7 | 2 late final jobs, 1 late offer |
| 8508 | | 3, 3 | Part | 8, two of all nodes | 38,015 | 20% | 7 of 8 | 4 slow look-ups, 5 late jobs, 1 idle limit |
| 8509 | c2b9d6f4e | 5 to 6, 5 | Part | 6 general | 28,614 | 4% | 2 of 4 | 29 late offers, 7 idle limits |
| 8510 | 0789ed2b9 | 3, 3 | Part | 7, with damage | 27,504 | 32% | 6 of 7 | None |

The four runs with over a quarter of the CPU idle broke no rule. In the others, the alarms that were read all came within 6 s of a fault's end, with under 20% idle, and most after a restart of every node or a join.
The nodes' compilers alone took 1.7 to 3.2 cores on average. The slow look-ups took up to 3 s, and those of 8501 and 8502 were the end of [a line that drained in order](#after-a-restart-of-every-node). The late jobs were not traced one by one.
Seed 8506's script still exits with a failure, since one checker had no cases. So did that of 8408.

No rule bounds a wait during a fault. The longest were 22 s as six nodes restarted together, and 13 s while a node's replies to clients were dropped. With CPU to spare, one or two jobs of HTTP or SQS pollers still waited up to 5 s, which is the length of their leases, in a cut or a freeze.
Every backup that failed said so. Each was taken amid a fault, and most had lost their node.

## Which promises had cases

| Promise | Cases |
|---|---|
| 1 to 3: saved, never dropped, one job an ID | Every job, in all runs |
| 4: refused only for disk, memory within its bound | A queue's quota, a node's quota, and the nodes' own figures |
| 5: offered within a second; a final job within a second | Yes, but on full cores |
| 6: an empty disk catches up | Wipes and old disks, through the rules for loss and doubles |
| Reruns, no start after a cancel or completion, leases, attempts, `stale` | Yes |
| Delays, expiry, `run_again`, ticks, results, pauses, rates, concurrency, priorities, order keys, statistics | Yes |
| A tenant's pause, rate and concurrency | About 900 starts each in 8202, and likewise later |
| Batches: once, never early, exact progress, dead if a part failed | 736 batches in 8202, and likewise later |
| Follow-ups: once, and never after a cancel | 5,086 in 8202, with 15 competing completions and 28 cancels, and likewise later |
| Backups: unfinished jobs are in, finished ones are not, no hole in a key, one place in a chain, batches' progress, tenants' limits | Every whole backup. A restored payload was checked only by its start or length |
| Long batches: nested, timed out, redriven, progress that never goes back; a tenant's count and its limit as read back | Every run from 8402 |
| Damage is mended; no job is lost with a disk while copies are owed; a full quota drains | Through all the other rules |
| An old secret works until its overlap ends and no longer; leases outlast a rotation | The runs with rotation. That a revoked certificate is refused was not checked |
| **None** | The standby and promotion, the outbox, merges, salvage after most copies are lost, one copy, power cuts, full file systems, late copies on purpose, upgrades, clients other than Java's, and the main job's scale |
