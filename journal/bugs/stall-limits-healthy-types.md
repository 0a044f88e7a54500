# After a stall, healthy types shared the slow types' limit for minutes

**Found by** [the real hour](../real-hour.md) at half scale, on 9e8b4cca.

**How it showed.** Half a minute into the slowdown, the machine was short of CPU for some ten seconds. For the next four minutes jobs of the healthy types waited up to 118 s.
Stopping all three nodes for 4 s did the same: 80 s later the longest wait was 77 s, and still growing.

**Cause.** A run is timed at the dispatcher, so a stall makes every type sluggish. Sluggish types share one limit, and a type left it only by catching up, which the limit kept it from. With an overload found, it could not leave at all.

**Fix.** A type that has kept up beside the slow ones has another downstream. It leaves the limit half a second after its last slow job, and one late job does not put it back. That time doubles with each release until it has kept up again, so a type that is to blame after all does little harm.
With the same stop, the two larger groups of healthy types were under a second again after 15 s, and the third after 35 s. That is one run of each build.

**Wrong guesses.** Releasing a type at its next quick job did nothing, as its debt of slot time got it no start. Releasing it by the clock was undone by its first job, since its average still held the stall's runs.

**Left.** A type that is caught in a slowdown's first two seconds has had no time to keep up, and is not released. No fix was tried.
`IsolationTest.healthyTypesRecoverFromAStallAsASlowdownBegins` is expected to fail. On the second of its seeds, healthy jobs wait 54 s at the 99th percentile, long after a stall of 4 s. The first seed recovers, and so do all three if the stall comes 25 s later.

**Cost.** On ten seeds of the 54 small scenarios, one more run misses: `rare-and-long`, 8 of 10 against 9.

**Test.** `IsolationTest`, scenario `collapse-and-hiccup`, which passed 0 of 10 seeds before and 10 after.
