# The history could have a gap, and did not say so

Fixed. **Found by** reading, after [an earlier fix](returning-node-gives-old-history.md). The simulator then showed it.

**How it showed.** A keeper that came back and heard from no other took samples itself, and answered without those that it had missed.

**Cause.** It must answer while others are dead, and cannot tell that from being cut off.

**Fix.** An answer that lacks any keeper's news is `partial`. The dashboard loads the whole history again once an answer is not. The field is advisory, and is never stored.

**Test.** `HistoryTest.anAnswerWithAGapSaysThatItIsPartial`.
