# An SQS SDK's retry made a second message

**Known from the design.** A `SendMessage` with no `MessageDeduplicationId` whose reply was lost was sent again, and saved again. SQS's standard queues do the same.

**Fix.** An SDK sends one `amz-sdk-invocation-id` with every try of a call. A hash of that, the queue and the body gives each message its ID, so a retry through any gateway reaches the same shard, and is a duplicate while the first is there.
From cluster format 4 the shard also keeps another part of the hash, so it knows the retry after the first has been deleted.

**What had spoken against it.** A mark for every request would grow with the rate, and crowd out other senders. The hashes fill a fixed ring of sixteen marks instead, at eight bytes each.

**What is left.** The ring has the shard's last 61,440 to 65,536 sends, or as few as 3,840 on the smallest node. A retry that comes after that, and after its message was deleted, still makes a second. So does one of a client that sends no such header.
`remember_ms` covers the first case at any rate, on disk.

**Cost.** Such IDs cannot avoid a slow or lost shard, and a batch is spread over the shards. Each checkpoint writes up to 0.6 MB more.

**Tests.** `SqsRetryTest` and `RecentCallsTest`. What is left is shown by `RecentCallsTest.aRetryOfAFinishedJobIsKnownAfterMoreCallsThanTheRingHolds`, which is expected to fail.
