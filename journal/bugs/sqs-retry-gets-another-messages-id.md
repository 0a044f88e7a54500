# An SDK's retry can get another message's `MessageId`

**Found by** an independent, model-run test on real processes. **Open**, with no test yet.

**How it shows.** A send's reply is lost, and its message is consumed. Another body is sent under that deduplication ID, and the first send's retry gets its `MessageId`. A duplicate of a deleted dead letter gets an ID that no message had.

**Cause**, from reading. Since 38198a7b, `RepeatedMessages` names a known retry after whoever holds the ID now. And a removal's stand-in lacks the header that a completion's has.
