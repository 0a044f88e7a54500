# A standby cluster

## The problem

Only a backup survived the loss of a region. Tried as a new user would, with 157,000 jobs and 300 more a second, 2,068 saved jobs never ran, and the restore took three minutes.
[The internals page](../docs/internals/mirror.md) has the design that was built.

## The first design was wrong

The plan was that a mirror is a split that never finishes: repeat `Pass`, commit its pages, and apply removals at a pass's end. It was dropped before any code, for a counterexample.

A key has jobs 1, 2 and 3. The standby has 1. Then 1 finishes, 2 begins and ends between two passes, and 3 arrives in a page. If the region is lost now, the standby runs 1 and then 3, which is a hole.
With removals first, a chain's step goes before its follow-up has come. Statuses have the same trouble in both directions: one may name a payload that has not come, or give a turn while the last holder is still there.
A split never meets this, as it opens only after a pass over a parent that has stopped. A standby is opened at a moment that nobody chooses.

So it moves between exact snapshots, and no rule of the shard has to be known to the mirror. It shares `Sequences`, the bitmap comparison and `PageInParts` with splits, but not `Pass` and `PageSource`.

## Choices

The alternatives were turned down from reading. None was built.

| Question | Chosen | Turned down |
|---|---|---|
| Where do changes wait for their snapshot? | In records that are no jobs, under numbers that the primary skips | One entry, or a table in memory: a purge during an outage outgrows both. The leader's own memory or a file: its failover midway leaves a shard that is of no moment. A second copy of the shard: twice the disk |
| Are small changes applied at once? | No. Every delta is staged, at one more commit a round | A fast path, beside which the slow one would hardly ever run |
| How does the primary know what was removed? | Each replica lists the numbers that its entries touched, while there is a standby | The whole bitmap, which is 18 MB a round at 144 million jobs. A mark for each block of numbers: a drain of 4,000 types touches them all |
| Who pulls? | Each shard's leader, through the Java client | A process of its own, which needs its own failover. The primary pushing, which would hold a secret of the standby's |
| Whose ranges? | The primary's. An empty standby drops its shards and founds those | Splitting its own at the primary's bounds. Three shards against twelve differ by rounding, which makes slivers, and several would pull from one |
| How does a promoted leader learn of its jobs? | A new `ShardLeader` in the same term | Feeding the import through its caches of lines, IDs and leases |
| Running jobs? | Their leases stay, and lapse as after a lost dispatcher | Voiding them, which lets a key run in both regions at once |
| A batch across shards? | The final job's shard confirms a count once the standby has it | Recounting at promotion: a missing part may have ended or never come. One snapshot of all shards, for which the slowest stops the rest |
| Whose clock dates the lag? | The standby's, when it asks | The primary's, which adds the two regions' difference |
| Where is the token? | In a file on each node | In the map, which clients get |

**A backup did not become this walk.** A backup must restore into any shape and any later release, and a merge joins two histories. Snapshots keep ranges, numbers and the stored format. Nothing was deleted for it, so the feature only adds lines.

## A batch across shards

A part's shard may not forget an end until the standby has its count. The first design gave that wait up for a backup, a short disk or a long outage, and [a batch could then be stranded](bugs/promoted-batch-awaits-ended-part.md).
Only the last of these designs was built.

| Design | Against it |
|---|---|
| A shard that has dropped an end gives no snapshot until the final job's shard has caught up | Two shards that each have the other's parts wait for ever |
| The standby's shards take their snapshots together after such a drop | It is a commit in two phases, through failovers and splits. While the disk stays short, ends are dropped all the time and no set of snapshots agrees |
| The standby keeps the parts that have gone, and runs them again | A part may be a chain's step, which then forks, or a final job, which then needs its own parts |
| Ends are packed into shared records, at a few bytes each | A split parts such a record from its parts' range, and the two halves reach the standby apart. A failure also needs a fresh look at its part's ID |
| Each end stays in a record of its own, with no payload, if its part was enqueued before the final job's shard last gave a snapshot | Chosen. A later part is within the lag, so an outage keeps no more records than there were parts |

The first guess at that bound was the batch's age, but a handle does not tell it once the final job has gone.

The price is that a primary with a standby owes every end in a status, and writes a second record for a part with a payload. Statuses alone [gave parts 60% of the plain rate](batches.md#the-rate). With a standby they have [about as much](#the-rate-of-parts).
A disk that is full of parts with next to no payload gains little room as they end, until the standby has caught up. Giving up the ends there would have brought the bug back.

## What the checks found

| Found by | Bug |
|---|---|
| The simulator | A closed primary still took changes of policy, which the standby never got |
| The simulator | The planner split a promoted standby's shards before they had their last snapshots. Those no longer matched the primary's, so a planned promotion became a forced one |
| The simulator | After a planned promotion the reported moment was the latest shard's, and not the earliest's |
| The simulator | With no fault, the lag passed 2 s at seeds 219 and 314 of 002d9fac8. Their tiny pages took a second for each snapshot, and the standby then still rested. Counting the rest from the first page was not enough, as such pages barely carried the load. They may now take twice the memory |
| Reading | No token gets schedules with the map, so with tokens none would have been copied. `MirrorCommandTest` has one |

Ten bugs were planted, and are in `rigs/simulator/mutants`. The seeds caught nine: six within the first four seeds, and the others at seeds 12, 24 and 46.
The last two of those are the counterexample above, tentative records that stay and a delta that is taken for a snapshot, and both showed as a hole in an order key.
Sixty seeds missed a standby that lacks the completions which are owed in notes. `StandbyTest` has that case.

No fresh seed has failed since: 885 at 2f13388d4, and 311 at 49e982178, whose load has parts that fail and backups.

Once, HTTP clients were recorded on two real clusters of three nodes, with order keys, chains and batches. A node was killed every 8 s, on each side in turn, and after the sixth the whole primary.
Of 4,851 saved jobs, 82 were within the lag. No other was lost or ran again after its completion, no key had a hole, and no batch ended early.

## An independent record on real nodes

A tester who had not read the code listed the manual's promises, and recorded HTTP clients against them. Primaries had three to five nodes, and standbys one or three. All shared four cores, with data in memory, no TLS and no delay, at a few hundred jobs a second.
The load had batches with dead, cancelled, redriven and paused parts, trees three deep, chains, order keys, results, and tenants with a pause, a rate and a concurrency. Backups ran throughout. After a forced promotion or a restore, only the work of the lag was sent again.

Thirteen runs had 274,924 jobs, 25,616 chains, 36,708 look-ups of results and 16,172 batches, of which 3,902 began in one cluster and ended in another.
Before their endings they had 51 faults: 16 kills, 3 kills of all nodes, 6 pauses, 6 wipes, 6 disks overwritten in places, 5 full file systems and 9 added nodes, which split shards. At least one of the overwrites hit no file.

| Run | Ending | Lag, s | First job, s | Result |
|---|---|---|---|---|
| 1 | Forced, 7 s after two of four nodes died | 8.4 | 4.4 | Clean |
| 2 | Forced, as the standby made up an outage | 13.3 | 6.0 | Clean |
| 3 | Planned amid a split, and then forced to a third cluster | 0, 0.9 | 4.8, 4.8 | Results dropped |
| 4 | Forced, with the standby's disk full | 8.9 | 5.0 | Results dropped |
| 5 | Forced amid a split | 2.4 | 4.9 | Clean |
| 6 | Forced, with some of the standby's shards far behind | 28.6 | 4.5 | Clean |
| 7 | The same, with a split. From here on, some batches got their parts slowly | 26 | 4.8 | [Batches stuck](bugs/remembered-part-is-never-counted.md) |
| 8 | A backup is restored | 8.3 | 3.1 | Clean |
| 7 again | With the standby's half of that fix | 26.2 | 4.5 | Clean |
| 9 | Planned, as the whole standby and a node of the primary were killed | 0 | **13.5** | Clean |
| 10 | As 6 | 27.9 | 4.4 | Clean |
| 11 | Planned after a wipe, and then a backup is restored | 0, 8.5 | 3.7, 3.0 | Three parts ran twice, and one final job was left |
| 12 | Planned, with the standby's disks full for its first 10 s | 0 | **11.1** | Results dropped |

Runs 9 to 12 are of c2b9d6f4e, and the first eight of 315969578. No saved job was lost, no batch ended early or with wrong counts, and no key's order or tenant's limit was broken.

- **Results** were missing only from before a file system was full, as the manual allows. A drop at the primary also hides the standby's copies, and a standby does not fetch its own again.
- **Run 11's parts** completed during the backup and were sent again, which is [the price of the fix](bugs/remembered-part-is-never-counted.md). Its last final job was not traced. Every batch that the clients knew had run. The guess is a letter that the backup held beside its redriven job, and that the test then redrove.
- **The checker can fail.** Nine changes to the first record were each caught: a lag understated by 5 s, lost jobs, early final jobs, a wrong count, a second follow-up, a swapped order, two of limits, and missing results and settings.
- **Five small runs** emptied disks past repair on one side. None lost a job unsaid, but [some messages mislead](bugs/mirror-status-misleads.md).

### The rate of parts

One batch of 200,000 parts of 100 bytes, after another as a warm-up, from its first part until its final job started. Three nodes, a standby of one and the HTTP clients shared four cores of a busy machine, at c2b9d6f4e, in turn.

| | No standby | A standby |
|---|---|---|
| Parts a second | 30,085, 26,150, 28,161 | 19,544, 16,712, 16,587 |
| The primary's CPU for a part, µs | 121, 139, 129 | 173, 205, 204 |
| The standby's | | 16, 19, 20 |

So parts cost the primary about half as much again, far past the aim of 10%.

## Figures

Three nodes, a standby of one node and the generator shared three cores of a busy machine, with data in memory and no TLS. The kernel had no `netem`, so a proxy delayed the standby's traffic by 40 ms each way. That leaves out TCP's own behaviour on a long link.
The workloads ran at scale 0.05, with payloads that do not compress.

One run of `steady.json` had the standby frozen and running in turn, for 21 s each after 75 s of warming up. The primary still listed its touched numbers while the standby was frozen, so that small cost is in both columns.

| | Frozen | Running |
|---|---|---|
| The primary's CPU, ms a second | 1,024, 994, 997 | 1,055, 1,041, 1,002 |
| Enqueue p99, ms | 9.3, 8.6, 8.2 | 9.0, 9.2, 8.9 |
| Bytes that crossed, of the payloads enqueued | | 6.1%, 6.2%, 6.2% |
| Lag p99, ms | | 849, 840, 848 |

At this rate much of a node's CPU is fixed, so the share may be larger at the full one.

All figures are from before pages were doubled on small nodes. The rest are single runs. Through both brownouts, stretched to 20 and 25 s, the backlog reached 45,000, all of the payloads crossed at the worst, and the lag was at most 1,149 ms. It was 1,414 ms while the JVMs were new.
That run was void, as the generator lagged, and its enqueue p99 was 90 ms from 7 s on. There was no run without a standby beside it. An earlier one shared its cores with another load, and the primary itself fell minutes behind. So did the standby.

An idle cluster sent 456 bytes a second when empty, 416 with 105,000 jobs and 417 with 1,105,000. The standby made up 547 MB in 7.1 s. With the primary killed, the command took 4.4 s, and the first job was leased after 4.6 s.

## What is left

- **The full rate.** Nothing was run above a twentieth of it. One shard moves one page of at most 32 MB in a round trip and its transfer, and a page is encoded and encrypted in one piece on a thread that also serves clients. Whether that holds 75 MB/s a shard, and what it adds to enqueues, needs two real regions.
- **A link that is too thin** gives no new snapshot until it has caught up, and a promotion then removes all that came since the last. A snapshot of only the records below some number would be sound while no successor, payload or tick lies beyond it.
- **A standby's shard that is silent for seven days** is forgotten, and its ends with it, so that a retired standby does not cost for ever. Nothing stops it from following again. By then its final jobs have passed the default timeout.
- `tidewater chaos` has no standby, so real nodes under faults have had only the runs above.
