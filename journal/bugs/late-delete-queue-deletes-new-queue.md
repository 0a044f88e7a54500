# A late copy of DeleteQueue deleted the queue that was created since

**Found by** an independent, model-run test of the SQS endpoint. The new queue kept its message, and lost its attributes.

**Cause.** Only the purge knew the copies of a call. The change of policy that followed did not.

**Fix.** The policy keeps the names of the last 16 SDK calls that deleted the queue, and such a call changes it no more.

**Test.** `SqsLivesTest.aLateCopyOfADeletionLeavesTheNewQueue`.
