# An SQS retry confirmed settings that were not yet in force

**Found by** a model's reading of the code, and then shown by the test below.

**Cause.** While a shard is silent, a change of a queue's settings is stored and gets 503. The SDK's retry found nothing to change, and the gateway answered 200 without asking the control group.

**Fix.** Such a call now sends its empty edit, which [waits like any other](../edits-in-force.md). A caller without the `admin` right cannot have made the change, and succeeds as before.

**Rejected.** Waiting in every `CreateQueue`. Programs call it at each start, so one stopped shard would keep them from starting. For a queue that exists it waits only if the SDK marks it as a retry.
A program's own second call therefore still says only that the queue exists.

**Test.** `StoppedShardTest.anSqsRetryConfirmsNoSettingThatThatShardLacks`.

**Cost.** Setting attributes or tags to what they already are costs an edit, and fails while a shard is stopped.
