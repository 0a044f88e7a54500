# A lease runs out while its renewal is being recorded

**Open. Found by** simulator seed 843000080 at 315969578, with no fault but slow disks.

**How it shows.** A worker renewed a lease of 200 ms at 3,741 ms. The shard took 230 ms to record that, and the lease ran out at 3,950. The worker was then told `ok`, its next renewal was stale, and the job ran again. No attempt was used up.

**Cause.** An extension counts from when the dispatcher takes it, but is answered only once it is recorded. A worker has one renewal open at a time. So a commit that takes longer than the lease ends it.

**Not tried.** Keeping a lease while its renewal awaits the shard. A lease that is longer than any commit avoids it.

**Test.** `SlowRenewalTest.alsoWhileTheyAreSlower`, which is expected to fail.
