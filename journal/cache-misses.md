# Where the log's thread spends its time

## The problem

A job costs a node's one log thread 26 to 30 us when all is calm, and 40 to 50 in a recovery, summed over three nodes. That is some 80,000 cycles of bookkeeping.
It caps a node near 22,000 jobs a second through a recovery, and [the profile has no peak](threads-by-load.md).

## The roofline

A pointer chase in C, on the same 32-core virtual machine with other work going on:

| Working set | 1 MB | 16 MB | 256 MB | 2 GB |
|---|---|---|---|---|
| ns a load, with 4 KB pages | 16 | 155 | 223 | 410 |
| With huge pages | 11 | 142 | 170 | 289 |

So the only cache that counts is the core's own 1 MB. We estimate that the log thread passes 9 KB through it for each job, which clears it about every 110 jobs.
Anything kept for one of 300 senders or 4,000 types is thus gone by its next use, and a job's 26 us is about a hundred misses. The machine has no hardware counters to confirm that.

## A method that can see 3%

Like runs differ by 30% here, which hid every small change. But the three nodes of one run do the same work at the same moment. So we gave each node different JVM flags, or a different build, and compared their threads' CPU.
Nodes with like settings differ by about 3%. The workload was the brownout with one stall, mostly of 8 s and at scale 1. Each row is one to three runs, against a node of that run with no change.

| Change on one node | Log thread | Optimising compiler, in the stall | Kept |
|---|---|---|---|
| G1 with compressed pointers and huge pages | -12% calm, -19% in the recovery | -14% | No: pauses of 4 to 12 ms, several times a second on each node |
| Generational Shenandoah with huge pages | -4% | +115% | No |
| Huge pages for compiled code | -2% to -8% | | [Later](huge-pages.md). The larger gains did not repeat when the nodes were swapped |
| And for ZGC's heap, by `MADV_COLLAPSE` | No more than that; the generator gained nothing either | | [Later](huge-pages.md), when it did gain |
| Allocation prefetched 512 bytes ahead | 0 | | No |
| No uncommon traps, no unrolling, little inlining | +13% | -50% | No |
| `-XX:InlineSmallCode=1000` alone | +3% | -14% and -29% | No: a node that runs for days would only lose |
| No rehearsal, so no simulated classes in the type profiles | 0 | +50% | No |
| Flat tables, below | -4% | | Yes |

## Flat tables

A profile by line put 5 us a job in finding a type by name, four times and through eight objects each time, 2 us in senders' marks, and 0.5 in the set of open calls.
`TypeTable` reaches a row through three objects, and a follower no longer makes strings of a job's names. A sender's mark stopped making a new array every few jobs. We expected a fifth of the thread, and got 4%.

Our guess is that a profile by line overstates each miss. Stalls overlap, with each other and with the stores of allocation, so removing one uncovers the next.
For that reason we did not go on to the Java client, where the same kind of lines add up to 9 us a job.

## A second pass

A profile of 0a8de011 at 27,000 jobs/s on 12 cores again had no peak but the [codec](record-codec.md#generated-classes). These lines were removed. The figures are their µs a job in that profile, calm and in a recovery, and so more than was gained.

| Line | Before | Change |
|---|---|---|
| Hash sets of leases and workers in the dispatcher | 0.7, 2.3 | `Chain`, whose members bring their links |
| A sender's array of open serials, and its emptied map of answers | 1.1, 1.5 | The newest serial is a field, and an empty map goes |
| Trees of waiting types, while slots are short | 0, 2.0 | `FlowLine`, a heap with its keys in one array |
| The balancer's look at every type, 20 times a second | 0.9, 1.1 | None while a pool takes every type and nothing waits |

**Prefetching did not pay.** Misses in a short loop overlap, so we read each type's row, job's row and sender's mark in such a loop before applying an entry ([the patch](cache-misses-prefetch.patch)).
We expected 40% of the time to apply. One node against two others took 2.45 µs against 2.72 and 2.60 when calm, and 3.94 against 4.15 and 4.21 in a recovery. That is 0.6 µs a job in all, for 90 lines that do nothing.

Numbering types once would remove the same misses that the prefetch hid, so we expect no more of it, and did not build it.

**Copies are not the cost.** A payload is still copied about eleven times, but a copy of 2.6 KB takes 0.1 to 0.3 µs. Only the four or five that make new arrays could go, and only if every record held a slice with an owner.

## What would be left

The two large effects that we have measured are both about crossing cores. One thread that reads, decides and writes costs [30% less](threads-by-load.md#run-to-completion), and G1's smaller objects without load barriers cost 12 to 19% less.
Several log threads a node, each with its own sockets and shards, would keep the first at a high load. That needs a write-ahead log, a share of the quota and a connection from each producer for every thread, and has not been built.
