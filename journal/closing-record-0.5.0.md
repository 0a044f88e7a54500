# The closing record of 0.5.0

Do the promises hold for clients while nodes fail under load? A tester who wrote none of the code recorded all that clients sent and got back, and checked it with programs that use nothing of the product.

No saved job was lost in seven runs, with 422,195 jobs and 53 faults. One wrong answer was found and fixed: [a backup could hold a chain's step and its follow-up](bugs/backup-forks-chain.md).
**The rules about time have no verdict.** Other work filled the cores in every run, and several of those rules failed.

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

## Which promises had cases

| Promise | Cases |
|---|---|
| 1 to 3: saved, never dropped, one job an ID | Every job, in all runs |
| 4: refused only for disk, memory within its bound | A queue's quota, and the nodes' own figures. No disk was full |
| 5: offered within a second; a final job within a second | Yes, but on full cores |
| 6: an empty disk catches up | Six wipes, through the rules for loss and doubles. No old disk |
| Reruns, no start after a cancel or completion, leases, attempts, `stale` | Yes |
| Delays, expiry, `run_again`, ticks, results, pauses, rates, concurrency, priorities, order keys, statistics | Yes |
| A tenant's pause, rate and concurrency | About 900 starts each in 8202, and likewise later |
| Batches: once, never early, exact progress, dead if a part failed | 736 batches in 8202, and likewise later |
| Follow-ups: once, and never after a cancel | 5,086 in 8202, with 15 competing completions and 28 cancels, and likewise later |
| Backups: unfinished jobs are in, finished ones are not, no hole in a key, one place in a chain, batches' progress, tenants' limits | Every whole backup. A restored payload was checked only by its start or length |
| **None** | The standby and promotion, the outbox, merges, salvage, damage, power cuts, full disks, stepped clocks, graceful restarts, removals, late copies on purpose, upgrades, TLS and tokens, clients other than Java's, and the main job's scale |
