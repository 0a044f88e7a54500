# A producer could write a shard's own records

**Found by** a model-run reading of `Resends`.

**How it showed.** On 0.3.0's real processes, an enqueue with `Tidewater-Sender: 8000000000000012` was saved. That number stands for the shard's record of the time that has passed. No harm to a job was shown in that run.

**Cause.** Nineteen senders' numbers stand for records of the shard itself, among them its recent cancels, and nothing kept a producer from using one.

**Fix.** `Resends` refuses them as invalid.

**Test.** `ResentEnqueueTest.noSenderCanPassForTheShardsOwnRecords`, which failed before the fix.
