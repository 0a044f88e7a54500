# A merge can run a key's older job again, and leave out the newer

**Found by** an independent, model-run test on real processes. **Open**, with no test yet.

**How it shows.** A restored cluster completes edits 1 and 2 of a key. The old cluster's backup is merged when only edit 2 is still recorded or remembered. The key runs 1, 2, 1.

**Cause**, from reading. `Restores.takeJob` and `Merger.take` drop a completed job without asking whether an earlier one of its key has just come back. `Merger.endCompletedBy` asks only for completions that the backup shows.
