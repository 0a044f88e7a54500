# A cancelled payload can start after a plain enqueue has taken its ID

**Open.** **Found by** an independent, model-run attempt to break [the waits for drops](bug-cancelled-payload-starts-after-next-answer.md): 11 of 96 jobs at a cut-off dispatcher. None did once the cancel had been answered.

**Cause.** The cancel's answer waits until no dispatcher can start the job. The ID is free at once, and a plain enqueue of it does not wait.

**Considered, not built.** Making every enqueue wait would stop a shard's intake for up to two seconds at each such fault. Making only that one wait needs the IDs of the drops that are under way.

**Test.** `RemovedJobTest.norOnceAPlainEnqueueHasTakenItsId`, which is expected to fail.
