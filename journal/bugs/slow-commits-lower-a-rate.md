# Slow commits keep a backlog well under its rate

**Open. Found by** [a review of the promises](../checks-reviewed.md), and then shown in the simulated world.

**How it shows.** Under a rate of 50, with disks that take 150 ms, 113 jobs start in 10 s. With disks of 1 ms, at least 450 do.

**Cause,** by reading. An answer with starts waits for a commit, which shows that its issuer still leads, and a dispatcher has one request open at a time. Two bounds then apply to each round.

- An answer has at most 100 ms of starts, which is 5 here.
- Once its request is 200 ms old, the dispatcher uses [only a few](overtaken-issuer-forgets-starts.md), which is 2 here. The wait for an earlier entry and the commit can together take that long.

**Considered, not built.** Both bounds are what a new issuer leaves room for. Raising them would lengthen the pause after every failover, and an issuer of the last release would let the rate be passed.
Showing the lead without a disk write needs a new kind of round in consensus. Several open requests need another account of the starts that a dispatcher holds.

**Test.** `SlowCommitRateTest.alsoWhereCommitsAreSlow` is expected to fail.
