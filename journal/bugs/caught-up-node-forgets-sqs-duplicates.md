# A node that caught up by pages lacked the calls of SQS duplicates

**Found by** an independent, model-run test on real processes.

**How it showed.** While a node was stopped, 30 sends were answered as duplicates and their messages consumed. It caught up by pages and led again. In two runs, 8 and 6 of the retries got a new `MessageId` and were delivered again.

**Cause.** A duplicate's call was filed under the latest job's number, and pages bring only the calls of numbers that the asker lacks.

**Fix.** A duplicate [uses up a number of its own](split-after-sqs-duplicates-kills-node.md).

**Cost.** Job numbers have gaps.

**Test.** `SqsCallsTest.aReplicaThatCatchesUpKnowsTheDuplicatesOfAJobThatItHad`. Two earlier forms, which crashed the replica, passed without the fix.
