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
| Huge pages for compiled code | -2% to -8% | | No: the larger gains did not repeat when the nodes were swapped |
| And for ZGC's heap, by `MADV_COLLAPSE` | No more than that; the generator gained nothing either | | No: it also took 8 s |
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

## What would be left

The two large effects that we have measured are both about crossing cores. One thread that reads, decides and writes costs [30% less](threads-by-load.md#run-to-completion), and G1's smaller objects without load barriers cost 12 to 19% less.
Several log threads a node, each with its own sockets and shards, would keep the first at a high load. That needs a write-ahead log, a share of the quota and a connection from each producer for every thread, and has not been built.
