# A salvage runs the first payload of a dead letter that was edited before format 6

**Closed** by [salvaging one copy like three](../one-copy-like-three.md). Both payloads are now salvaged dead letters, and a bulk redrive runs neither. The rest of this page is from before that.

**Found by** an independent, model-run test of the salvage fixes. With one copy at format 5, ten jobs were edited and died. Later jobs with their IDs were edited and completed, and the index was lost. All ten then ran with their first payloads, and their edits were salvaged dead letters.

**Cause.** An edit from before format 6 names no job. Since [b33f1482](salvage-runs-replaced-edit.md) it becomes a letter if any later edit of its ID has ended, and so no longer displaces its job's first record.

**Open.** Undoing that rule for such edits was weighed and rejected. It would let every ended job with two edits run its middle payload, which takes fewer steps. No other fix was tried.

**Test.** `SalvagedPayloadTest.notEvenFromFormatFive` is expected to fail.
