# A message with many headers lost its ID in its dead-letter queue

**Found by** an independent, model-run test of SQS and the Java client behind proxies, with TLS and tokens. A traced message with ten attributes had a new `MessageId` and `SentTimestamp` there, no source, and a receive count of 1.

**Cause.** A move adds three headers. If the job then passed the limit of 16, or that on bytes, all three were dropped.

**Fix.** Those three do not count against a moved job's limits, up to 512 bytes (`Limits.checkMoved`). A restore and a standby go by the same rule.

Keeping room at the send was the other way. It would drop tracing headers, and do nothing for a Java or HTTP job with 14 headers. Packing the three into one still fails at 16.

**Test.** `SqsMoveTest.aMessageWithNoRoomForMoreHeadersKeepsItsIdAndTellsItsSource`.

**Cost.** A node of 0.5.0 would refuse such a job, so the fix waits for cluster format 8. A worker that enqueues a moved job's headers anew may have up to 19, which is too many.
