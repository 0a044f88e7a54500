# An SDK's retry can get another message's `MessageId`

**Found by** an independent, model-run test on real processes.

**How it showed.** A send's reply is lost, and its message is consumed. Another body is sent under that deduplication ID, and the first send's retry gets its `MessageId`. A duplicate of a deleted dead letter gets an ID that no message had.

**Cause.** Since 38198a7b, a repeat was named after whoever held the ID once it had been decided. And a removal's stand-in lacked the header that a completion's has.

**Fix.** The record of a call holds its answer, and every try gets that. A duplicate is decided only once its message has been read, so the two commit together. A gateway makes a call of its own for a send with no SDK's headers, as it may resend that itself. A deletion's stand-in keeps the header and the number.

**Cost.** A send with a deduplication ID takes some tens of bytes more for five minutes. A duplicate takes a second look-up of its ID, as before.

**Tests.** `SqsLivesTest.aRetryGetsItsFirstAnswerWhoeverHoldsTheIdByThen` and `soItIsOnceItsDeadLetterHasBeenDeleted`; `SqsCallsTest.everyTryGetsTheFirstAnswerThoughOnlyTheIndexHasIt`.
