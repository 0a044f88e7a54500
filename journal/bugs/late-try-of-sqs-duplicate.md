# A late try of an SQS send that had been a duplicate made a message

**Found by** the reference model, which then allowed it.

**Cause.** A shard recorded an SDK's call only if it saved a job. Once the ID was free, another try of the same call looked new.

**Fix.** A call that is a duplicate is recorded too.

**Cost.** It is filed under the latest job's number. A replica that had that job, and then catches up by copying state, does not get it.

**Test.** `SqsCallsTest.aLateTryOfACallThatWasADuplicateMakesNoJob`.
