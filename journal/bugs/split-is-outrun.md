# A split is outrun by a backlog that grows faster than it is copied

**Fixed for splits (K59). Found by** [a run on overloaded cores](mass-expiry-fills-memory.md), in which no split had ended after 523 s. It was then shown in the simulated world.

**How it shows.** Each of a leader's reads waits 200 ms. With 50 new jobs a second, its split ends in 3 s. With 500, the child has 3,181 of about 5,500 jobs after 20 s. The parent serves all the while, and nothing is lost.

**Cause.** A walk ends at the parent's newest job, and fetches one page for each round of reads and a commit. New jobs need no read.

**Tried.** In a prototype, the parent admitted one job for every two that the child's walk had passed. The split then ended in 17 s. But enqueues wait for a starved copy, for as long as the whole backlog takes, and just when a node was added to relieve them.
That turns a late split into an outage, so it was not kept. Ending each walk where it began would do the same, as the last walk runs with half of the range stopped.

**Fix.** The walk was short of neither disk nor link. It waited: two reads and a commit for each page of at most 512 KB. So the child now doubles the page, up to eightfold, while the parent's end moves by over half of what a page passes, and shrinks it again below an eighth.
Pages are not always large, since a split that has time should take little from enqueues. The child commits a large page in rounds, so its uncommitted tail stays small. A copy that is short of bandwidth can still be outrun, and no page size helps that.

A catch-up makes the same walk, with pages of 2 MB and no commit. It was not tested here.

**Test.** `OutrunSplitTest.alsoIfItGrowsFasterThanItIsCopied`.
