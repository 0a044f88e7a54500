# Open: a cancelled part that is sent again still shows as cancelled

**Found by** an independent, model-run test of the roll calls, on real nodes.

**How it shows.** A part is cancelled and sent again. Its batch's progress shows it as cancelled until it ends, or all the others have. If a backup from that time is merged, and the final job is redriven before that part is, the job runs without it.

**Cause.** A cancelled part leaves no trace once it is counted, so its shard cannot tell a resend from a first send, and prompts no roll call. The check before the final job starts finds the part and awaits it. But after a merge it is a salvaged letter, which does not overrule a counted failure.

**No fix was built.** Two were weighed by reading. Word of every part's enqueue would slow all batches. Letting a salvaged letter overrule a cancellation [strands a batch](../roll-calls.md#where-the-first-design-was-wrong) whose part was cancelled after the backup.

**Test.** `RollCallTest.aMergedFinalJobAwaitsAPartThatWasCancelledAndSentAgain` is expected to fail.
