# An ID got two unfinished jobs when the first was spilled during a search

**Found by** simulator seed 49 (`DEDUP_LINEARIZABLE`), once an unrelated change had shifted its path. No release has the bug.

**How it showed.** Two enqueues of one ID, 80 ms apart and at one leader, were both `saved`, and both jobs ran.

**Cause.** A spill publishes its ID table, and takes its jobs from memory once the reads under way have ended. A search that meets many cold jobs, and several with one ID, may read a second time. That read was not waited for, and still used the first one's tables, so the job was in neither place.
Cancels and look-ups search in the same way.

**Fix.** Each read of `IdMatches` takes the tables, queues and lane names of its own start. The seed then takes the same path to that enqueue, which is answered `duplicate`.

**Wrong guess.** The first tests passed without the fix, as no spill fell between their reads. The test now searches beside each batch of a backlog.

**Test.** `SpillDuringLookUpTest`.
