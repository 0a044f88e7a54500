# A late try of an SQS send that had been a duplicate made a message

**Found by** the reference model, which then allowed it.

**Cause.** A shard recorded an SDK's call only if it saved a job. Once the ID was free, another try of the same call looked new.

**Fix.** A call that is a duplicate is recorded too.

**Cost.** It was at first filed under the latest job's number, which broke [catch-up](caught-up-node-forgets-sqs-duplicates.md) and [splits](split-after-sqs-duplicates-kills-node.md).

**Test.** `SqsCallsTest.aLateTryOfACallThatWasADuplicateMakesNoJob`.
