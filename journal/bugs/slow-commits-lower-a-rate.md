# Slow commits keep a backlog well under its rate

**Open. Found by** [a review of the promises](../checks-reviewed.md), and then shown in the simulated world.

**How it shows.** Under a rate of 50, with disks that take 150 ms, 113 jobs start in 10 s. With disks of 1 ms, at least 450 do.

**Cause.** Not traced. A dispatcher uses [only a few starts of an answer that is 200 ms old](overtaken-issuer-forgets-starts.md), which may be part of it. No fix was tried.

**Test.** `SlowCommitRateTest.alsoWhereCommitsAreSlow` is expected to fail.
