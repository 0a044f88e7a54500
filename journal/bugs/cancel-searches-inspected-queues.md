# A right to inspect one queue broke cancels in another

**Found by** an independent, model-run test.

**How it showed.** With `admin` on one queue and `inspect` on another, a cancel of an ID that both had got 409. So did one whose `key` named a single job.

**Cause.** A cancel begins with a look-up, which was widened to every queue that the token could see, and which left the key out.

**Fix.** That look-up has the key, and is widened only to the queues that the token administers.

**Test.** `TokensTest.aCancelLooksOnlyWhereItMayCancelAndForTheJobThatItNames`, which failed before the fix.
