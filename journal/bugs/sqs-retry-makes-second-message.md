# An SQS SDK's retry made a second message

**Fixed. Known from the design.** A `SendMessage` with no `MessageDeduplicationId` whose reply was lost was sent again, and saved again. SQS's standard queues do the same.

**Fix.** An SDK sends one `amz-sdk-invocation-id` with every try of a call. A hash of that, the queue and the body gives each message its ID, so a retry through any gateway reaches the same shard, and is a duplicate while the first is there.
From cluster format 4 the shard also keeps another part of the hash, so it knows the retry after the first has been deleted.

**What that left.** The hashes filled a fixed ring of the shard's last 65,536 sends at most, which is four seconds at 15,000 a second. From cluster format 5 they are [in the index for five minutes](../sqs-calls.md).

**Cost.** Such IDs cannot avoid a slow or lost shard, and a batch is spread over the shards. A client that sends no such header can still make a second message.

**Tests.** `SqsRetryTest` and `SqsCallsTest`.
