# A node that has just started

## The problem

Three new nodes and their load on four cores let jobs wait 20 s at 4,500 jobs/s, a rate that they held in 6 ms once warm. We took it for slow interpreted code.
It was mostly the cure for that. Each node had used 43 s of CPU by the 16th second, and 19 of them were the compilers'. In a later run, by thread:

| Optimising compiler | Rehearsal | The node's loops | Quick compiler | Heap growth | The rest |
|---|---|---|---|---|---|
| 16.0 s | 7.3 s | 7.5 s | 2.5 s | 1.0 s | 3.7 s |

Alone in a JVM, the rehearsal's 30,000 jobs cause 15 s of optimising compilation. Each node saw four cores, and took them for its own.

## Shared cores

`steady.json` at 4,500 jobs/s from its first second, with all on four cores and each node told of four. One run each, on a busy host. Waits are the p99 of each 2 s. The generator fell behind in all but the last two.

| | Worst wait | Under 100 ms from | A node's CPU | Its optimising compiler |
|---|---|---|---|---|
| 0a8de011 | 13,166 ms | Not by 16 s | 43 s | |
| With the [generated codec](record-codec.md#generated-classes), at 51be78f4 | 1,567 ms | 10 s | 38 s | 16.0 s |
| **The rehearsal ends when it has no core to itself** (and 2c113f0b's threads) | 428 ms | 4 s | 22 s | 8.0 s |
| And less inlining | 175 ms | 2 s | 18 s | 3.5 s |
| As kept: default inlining, with [huge pages](huge-pages.md) and other later changes | 169 ms | 4 s | 22 s | 7.6 s |

The first two rows were a quarter of an hour apart on that host, and a cluster at its limit magnifies any difference, so the codec may not deserve all of that step.

The rehearsal compares its thread's CPU time with the time that has passed. That sees a quota, a neighbour and the node's own load alike, where a count of cores sees none of them.
It ends, and does not pause: later on it would spoil code that had been compiled for the real disk and network.

## Two cores

One node on two cores of its own, at 12,000 jobs/s, which takes 1.1 cores when warm. It is killed at 2 s and started again, so it is cold and also owes the jobs of its absence. It never rehearses. One run each.

| | Waits under 100 ms from | Compilers, in its second life |
|---|---|---|
| 0a8de011 | Not by 26 s | 15.2 s |
| With the generated codec | 16 s | 13.2 s |
| And the optimising compiler at nice 10 | 14 s | 11.1 s |
| **And less inlining** | 12 s, and 14 s in an earlier run | 7.5 and 8.7 s |
| And no optimising compiler | 8 s | 1.3 s |

A job costs about as much in those seconds as later on. What the node lacks is the third of its CPU that the compiler takes. Fifty methods, each with 2 to 7 KB of bytecode inlined, are 40% of that.

## What it costs later

Three nodes of one run with different flags, at 25,000 jobs/s from the 30th to the 71st second, through a stall and its recovery. Figures are µs for each job of the cluster, in user mode. Like nodes differ by about 3%.

| One node's | Compilers | Log's threads | Dispatcher's threads |
|---|---|---|---|
| Defaults | 7.4 | 16.0 | 9.9 |
| No branch left out | 6.8 | 18.6 | 10.9 |
| Less inlining, and fewer passes over loops | 3.9 | 17.5 | 10.5 |

So less inlining costs 6 to 9% of the Java code's time, or about 4% of a warm node's CPU. On an idle 32-core machine, one run each of `brownout-short.json` cost 112 µs a job by default and 121 with it,
though the compiler fell from 12.5 to 6.4. The generator also took 7% more in the second run, which leaves about 7% for the flags.

That price never ends. Nodes of under four cores pay it, as they have no core for the compiler. Those with four do not: even on shared cores, it saved them a quarter of a second at most.

## Not taken

- **No optimising compiler** starts best, but the JVM cannot bring it back later.
- **A lower priority for it** gained less, and a compiler thread that is put off the core inside the JVM holds up every pause.
- **The ahead-of-time cache** [does help on two cores](aot-cache.md#on-two-cores), and is the next step there. It needs a training run for each build and JDK, which nothing makes yet.
