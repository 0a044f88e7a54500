# After a pause, healthy types catch up slowly beside long jobs

**Open** (K77). **Found by** `scripts/pass-rates`.

**How it shows.** On seeds 920000 to 920029, at 28df08b5, `takeover-paused` passed 24. Five of its misses were in the first ten seconds, where the healthy types' p99 may be 700 ms.
`swelling`, `delays` and `collapse-and-hiccup` passed all 30, so their rarer misses were not traced. `brownout` at scale 0.02 has [its own entry](slow-types-outnumber-slots.md).

**What three traces show.** Long jobs hold most of the slots. Quick types that have waited half a second count as backlogs, and so must leave the reserve free, though it is kept for them.
But they also waited with 53 slots free, more than the reserve. Reads take 3 ms a job in this scenario, so they probably wait for pulls too.

**Tried, not kept,** on 150 seeds of the first 12 s:

| Rule | Passes | Worst p99, ms |
|---|---|---|
| As it is | 124 | 2,938 |
| Only quick jobs count against a quick type that catches up | 126 | 1,262 |
| Such a type may always use half of the reserve | 126 | 1,262 |
| Long types do not catch up | 127 | 1,222 |

Each mends the worst seed, and hardly moves the pass rate. None was run on the other scenarios.

**Test.** `IsolationTest.healthyTypesCatchUpAtOnceAfterAPauseBesideLongJobs`, which is expected to fail.
