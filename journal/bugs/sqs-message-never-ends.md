# An SQS message that always failed never ended

**Found by** a model-run reading of the manual against the brief, which promises that every job is completed or dead-lettered. With no `RedrivePolicy` such a message returned for ever.

**Cause.** That was [a decision](../sqs-hand-back.md), to be like SQS. But SQS deletes a message after its retention period, and here nothing took that place.

**Fix.** A message becomes a dead letter when a receive fails or times out, it has used its policy's attempts, and it is older than the queue's `MessageRetentionPeriod`. One that is never received stays.

**Cost.** A consumer that relied on messages returning for over 14 days finds them among the dead letters. The age of a replaced job counts from its first payload.

**Test.** `SqsRetentionTest`.
