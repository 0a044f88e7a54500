# A split is outrun by a backlog that grows faster than it is copied

**Open (K59). Found by** [a run on overloaded cores](mass-expiry-fills-memory.md), in which no split had ended after 523 s. It was then shown in the simulated world.

**How it shows.** Each of a leader's reads waits 200 ms. With 50 new jobs a second, its split ends in 3 s. With 500, the child has 3,181 of about 5,500 jobs after 20 s. The parent serves all the while, and nothing is lost.

**Cause.** A walk ends at the parent's newest job, and fetches one page for each round of reads and a commit. New jobs need no read.

**Tried.** In a prototype, the parent admitted one job for every two that the child's walk had passed. The split then ended in 17 s. But enqueues wait for a starved copy, for as long as the whole backlog takes, and just when a node was added to relieve them.
That turns a late split into an outage, so it was not kept. Ending each walk where it began would do the same, as the last walk runs with half of the range stopped.

A catch-up makes the same walk. It was not tested here.

**Test.** `OutrunSplitTest.alsoIfItGrowsFasterThanItIsCopied` is expected to fail.
