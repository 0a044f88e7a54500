# A salvage dropped the newest edit of a batch, if it equalled an earlier one

**Closed** by [salvaging one copy like three](../one-copy-like-three.md). Each payload is now a salvaged dead letter, and a bulk redrive runs none. The rest of this page is from before that.

**Found by** an independent, model-run test of salvage.

**How it showed.** One batch edited 50 jobs to `on`, `off` and `on`. After a salvage 39 ran with `off`.

**Cause.** Edits with one millisecond and one content have one identity. The first `on` was read before its job and became the job's own record, so the second passed for a copy of it.

**Fix.** Such edits arrive in order. One that differs from its job's newest payload, and has that payload's time, replaces it. A batch that is sent again ends on the same payload.

**Limit.** An edit from before cluster format 6, which names no job, still loses to `off` if the index is unreadable. It is then kept as a `displaced` dead letter.

**Test.** `SalvagedPayloadTest.anEditThatGoesBackWithinAMillisecondCarriesOn`. Its namesake in `SalvageOfOlderRecordsTest` shows the limit, and is expected to fail.
