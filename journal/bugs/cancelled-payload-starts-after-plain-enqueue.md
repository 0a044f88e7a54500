# A cancelled payload could start after a plain enqueue had taken its ID

**Found by** an independent, model-run attempt to break [the waits for drops](cancelled-payload-starts-after-next-answer.md): 11 of 96 jobs at a cut-off dispatcher. None did once the cancel had been answered.

**Cause.** The cancel's answer waits until no dispatcher can start the job. The ID is free at once, and a plain enqueue of it did not wait. Nor did a redrive, or a look-up that found the new job.

**Fix.** The leader keeps the hashes of cancelled and purged jobs that a dispatcher may still start, and those three answers wait if they are about one. From cluster format 4 the hashes commit with the removal, so the next leader waits too.

**Wrong guess.** Making every enqueue wait would stop a shard's intake for up to two seconds at each such fault.

**Cost.** While a dispatcher is being lost, a batch that has such an ID takes up to about two seconds. Removing a dispatched job logs some 25 bytes more, and a later entry clears them.

**Tests.** In `RemovedJobTest`: `norOnceAPlainEnqueueHasTakenItsId` and the two after it.
