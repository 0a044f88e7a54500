# `MessageRetentionPeriod` took any text

**Found by** an independent, model-run test of the clients and connectors. `0` and `abc` were accepted and read back.

**Cause.** The attribute once had no effect, and got no check when it came to [decide when a message dies](sqs-message-never-ends.md). A stored `0` then meant no retention at all, and `abc` meant 14 days.

**Fix.** It must be a positive number. A stored value that is none counts as absent, for shards and `GetQueueAttributes` alike. SQS's own range is not enforced, as a longer period does no harm.

**Tests.** `SqsRetentionTest.aPeriodThatIsNoneIsRefused` and `oneThatWasStoredUncheckedCountsAsAbsent`.
