# The compiler's and the collector's share

## The problem

The optimising compiler takes about 8 µs a job over `brownout.json`, and 35 to 75 in the first seconds of a stall. **No flag lowered a node's whole CPU, so the compiler's are unchanged.**

In one node's log of a start, a stall and a recovery, compiling took 42 s. Half fell in the first ten seconds, during the rehearsal, and 9.5 s were methods compiled again. No method took over 0.9 s.
Branches that had never been taken caused three quarters of what was thrown away, and no one place more than a tenth. So most of a stall's burst is code that is hot for the first time, where we had expected a few traps.

## Flags

*Rehearsal* is five rehearsals in one JVM, where two runs with the defaults compiled for 32 and 36 s. *Node* is one node against the others of its run, at half scale on a busy machine. Each figure is one run.

| Flags | Rehearsal: compiler | Node: compiler | Node: its loops |
|---|---|---|---|
| No unrolling, peeling, unswitching, vectors or range-check elimination (91ace69c2) | 27 s | -19%; then -11, -8 and -7% with places swapped | The dispatcher's +8, +7 and +2% in those three, and the whole node -1, +1 and -1% |
| `InlineSmallCode=1000` | 24 s | -9%, on top of the first row | +2% |
| And thresholds three times as high | | -32% when calm | The log's +18% |
| Thresholds a third as high | | No change | No change |
| `FreqInlineSize=100` | 21 s, and its code 10% slower | | |
| `MaxInlineLevel=6` | 31 s | | |
| `PerMethodTrapLimit=3`, and no speculation on types | | -6%, on top of the first row, with as many traps | -3% |

The first row was landed on its first two figures, and taken out again. Three alternating runs on a 32-core machine showed no gain either, and a node that runs for days could only lose.

## The collector

| Change | Result | Kept |
|---|---|---|
| [G1 with a fixed young generation](compiler-time-g1.patch) of 1.2 GB | Without compilers, one node took 8% less when calm, and 6 to 7% less in a stall and its recovery. It paused for 10 to 26 ms every 5 to 13 s, at scale 0.6 | No. At scale 2 that would be a pause of the whole budget every second or two. That was not run |
| ZGC promotes after one collection, and makes none unasked | The same 0.6 µs for its young collections | No |
| Trim the native heap once in a millisecond for each MiB of the node, not each second | Its thread fell from 1.0 µs a job to under 0.4, in one run each | Yes |

## A second look

**Our sums by thread had left out much of the compiler.** The JVM starts compiler threads for a burst and ends them after it. In one stall the threads that were left showed 50 µs a job, and a profile 77. `scripts/cpu-by-thread` now prints the processes' totals too.

That profile, of 606db0c1a at scale 0.6, had three nodes, each with the threads for 11 cores, on 12 cores of a busy machine. Its figures are about twice those of a quiet one at scale 1, so read them as shares.

| µs a job | Java | Compilers | TCP | Sleeping and waking | Files | Polling | Collector and slow allocation |
|---|---|---|---|---|---|---|---|
| Calm | 65 | 29 | 24 | 21 | 14 | 6 | 6 |
| Stall | 72 | 77 | 23 | 22 | 13 | 5 | 8 |
| Recovery | 94 | 45 | 34 | 19 | 14 | 6 | 10 |

Threads slept 0.77 times a job in the stall. A third of that is the log's writer, four times for each sync.
The largest pieces of Java that might go are the review of waiting types (3.2 µs, in a stall), `Prefetcher.unblock` (1.5) and probes of the page cache (0.9, in a recovery). Each is under 2%, and the first two decide who runs, so we left them.
The kernel alone is about two fifths of a calm job. We see no way from 106 µs to 62 by trimming.

Three runs of 72 s then had both incidents at scale 0.5, on new seeds. Each node had other flags, and they changed places from run to run. Figures are one node's µs for each job of the cluster. The last two runs were short of cores.

| | Whole process | Compilers | All else | Kept |
|---|---|---|---|---|
| Defaults | 55.3, 53.0, 54.5 | 11.5, 17.0, 17.3 | 43.8, 36.0, 37.1 | Yes |
| Every branch compiled: `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0` | 51.3, 49.5, 52.4 | 6.4, 12.1, 14.0 | 44.9, 37.3, 38.4 | No |
| G1, with the patch's flags | 52.2, 52.8, 57.2 | 10.8, 18.8, 22.4 | 41.4, 34.0, 34.8 | No |

Compiling every branch wins a short run by 4 to 7%. But it saves a node 5 to 8 s once, and costs 3% for good, so by arithmetic it loses after three to six minutes.
G1 saves 6% for good, and paused for up to 32 ms in the first run and 69 in the others, every few seconds.

Another wrong guess was that the JVM discards the rehearsal's code as unused before a stall needs it. It discarded 68 optimised methods in 70 s, all after the stall, and `NmethodSweepActivity=0` gained nothing in one run.
