# Many jobs that expired together ran a small node out of heap

**Found by** a run of real nodes at ten times the backlog of [an earlier bug](catch-up-with-retries.md).

**How it showed.** Nodes of 384 MB held 11 million jobs and shared four cores with a build. Half a million jobs expired at one moment, while a shard moved. Within 30 s a leader ran out of heap.

**Cause.** This is from the timing and the code, as no heap dump was read. No worker paces expiry, and it waited only for room in the log. Each dead letter's status stays in memory until a checkpoint has written it. The budget counted 300 bytes for it, but the checkpoint gathers up to six changes of the index for each, all at once. By an estimate, that is 500 more.

**Fix.** A status counts as 800 bytes, and its error twice. A checkpoint begins when a shard's statuses take a quarter of a spill file's size, and expiry waits at twice that.

The count of due jobs had a like fault, found by reading. It held up to 50,000 status rows at once, each with its error, and now reads 512 at a time.

**Wrong guess.** With 1.5 million jobs and idle cores, checkpoints kept up, and expiry seemed safe.

**Cost.** A mass expiry goes at the pace of checkpoints. A small node makes more checkpoints in a storm of failures, and waits for them sooner.

**Test.** `ExpiryMemoryTest`, which peaked at 8.6 MB of a budget of 4 without the wait. `DueCountsTest` checks only that the count is right across reads, and not its memory.

**The same run afterwards.** Of 11.5 million jobs, ten million were delayed, and half a million each expired, held long leases or failed with long errors. One node was killed and caught up, all three restarted, and a fourth joined. None ran out of heap, and the most anonymous memory of any was 368 MiB. But the cores were overloaded: enqueues waited for seconds, and no split had ended 523 s after the join, when the run stopped. The copies were still advancing. With 3.3 million jobs, before this fix, both splits ended in 118 s.
