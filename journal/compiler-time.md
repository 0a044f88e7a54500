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
