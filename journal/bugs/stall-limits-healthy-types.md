# After a stall, healthy types shared the slow types' limit for minutes

**Found by** [the real hour](../real-hour.md) at half scale, on 9e8b4cca.

**How it showed.** Half a minute into the slowdown, the machine was short of CPU for some ten seconds. For the next four minutes jobs of the healthy types waited up to 118 s.
Stopping all three nodes for 4 s did the same: 80 s later the longest wait was 77 s, and still growing.

**Cause.** A run is timed at the dispatcher, so a stall makes every type sluggish. Sluggish types share one limit, and a type left it only by catching up, which the limit kept it from. With an overload found, it could not leave at all.

**Fix.** A type that has kept up beside the slow ones has another downstream. It leaves the limit half a second after its last slow job, and one late job does not put it back. That time doubles with each release until it has kept up again, so a type that is to blame after all does little harm.
With the same stop, the two larger groups of healthy types were under a second again after 15 s, and the third after 35 s. That is one run of each build.

**Wrong guesses.** Releasing a type at its next quick job did nothing, as its debt of slot time got it no start. Releasing it by the clock was undone by its first job, since its average still held the stall's runs.

**What that left (K75).** A type that was caught in a slowdown's first two seconds had had no time to keep up, and was not released.
`IsolationTest.healthyTypesRecoverFromAStallAsASlowdownBegins` failed. On about two seeds in three, healthy jobs waited some 54 s at the 99th percentile, long after a stall of 4 s.

| Tried for that | The scenario passes | Why it was dropped |
|---|---|---|
| Nothing | 6 of 20 seeds | |
| Parole after eight jobs in a row that took under half of the limited jobs' mean | 12 of 20 | The mean lags as the limit falls, so guilty types get out. `collapse-patient` fell from 82% of its best to 67%, and a collapse with jobs of two lengths from 77% to 11% |
| Parole for a job that overtakes those that clog the pool ([patch](stall-limits-healthy-types-overtaking.patch)) | 13 of 20 | A short job overtakes long ones at the same downstream. That collapse fell to 25% |
| Ignoring runs that span a pause of the dispatcher ([patch](stall-limits-healthy-types-pauses.patch)) | With such a pause in place of the downstream's, 4 of 12, as without it | No effect |

The last shows that the stall's own runs are not what marks most healthy types. The stall only puts them behind. Then 16 jobs at once average 1.5 times a habit that rests on a few, such as 3 ms against 2, or a type with no habit has one job of over 50 ms.
We then took the answer to be a way out by experiment: give one type at a time more slots, and see whether its jobs slow down. That would also separate [two collapses](collapses-share-a-limit.md).

**Cost.** On ten seeds of the 54 small scenarios, one more run misses: `rare-and-long`, 8 of 10 against 9.

**Test.** `IsolationTest`, scenario `collapse-and-hiccup`, which passed 0 of 10 seeds before and 10 after.

## The fix for early stalls

Each failed try released a type that still had a backlog, so a wrong guess overloaded the downstream. Now a guess only changes the order within the limit.
A type whose latest jobs mostly completed in under half the time of the job in a typical slot goes first, for up to half of the limit. It leaves once it has caught up, when it runs no more jobs outside than it did within.

| Check | Before | After |
|---|---|---|
| `collapse-and-early-hiccup` | 6 of 20 seeds, as above | 12 of 12 |
| The 55 small scenarios, seeds 1 to 3 | 164 of 165 | The same 164 |
| The six other collapses, seeds 9101 to 9105 | Not run | 30 of 30 |
| A collapse with 20 types each of 20 and 100 ms, share of its best | 88 to 92% | 90 to 92% |
| With one type of each, both backlogged | 21% | 80% |
| With one of each, and the short jobs coming steadily | 20% | 20% |

**Open.** The last row is a miss that this check found, and it was not traced. `MixedCollapseTest.soItIsWhereOneShortTypeKeepsComing` is expected to fail.
