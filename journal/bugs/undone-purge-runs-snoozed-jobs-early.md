# The manual's way to undo a purge ran snoozed jobs early

**Found by** an independent, model-run test.

**How it showed.** 20 jobs that were snoozed for a day were leased at once. And under `remember_ms` the same steps brought no deleted dead letter back (`deleted-letters-cannot-be-brought-back`).

**Cause.** The filter copied only the first due time. A deleted letter's ID is still held, by design, which the page did not allow for.

**Fix.** The filter prefers `next_attempt_at_ms`, and letters get new IDs under that policy.

**Test.** `UndoPurgeTest` covers the due time, which failed before the fix.
