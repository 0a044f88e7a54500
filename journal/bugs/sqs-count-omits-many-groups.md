# SQS's counts left out most of a queue with many message groups

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** 120,000 messages waited, each in its own group. `ApproximateNumberOfMessages` was 51,909.

**Cause.** Statistics sum the types past their bound in a row named `*`. The counts kept only rows with the queue's name, though they had asked for that queue alone.

**Fix.** They add up every row. Running jobs are compared between the dispatchers and the log for the whole queue, since a summed row has no match among the dispatchers' rows.

**Test.** `MissingShardsTest.norDoesSqsLeaveOutWhatTheStatisticsOnlySum`.
