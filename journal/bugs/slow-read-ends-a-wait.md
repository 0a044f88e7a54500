# A waiting look-up showed a finished job as unfinished

**Found by** an independent, model-run check of clients' records, in three runs on starved nodes.

**How it showed.** A job ended during a look-up's wait, and the answer still showed it as unfinished.

**Cause.** `EndWait` returned any read that ended after the deadline, though it may have begun long before.

**Fix.** Only a read that began after the deadline can end the wait with an unfinished job. That costs such a call one more read.

**Test.** `EndWaitTest`. The runs on starved nodes were not repeated.
