# An SQS SDK's retry can make a second message

Open, and known from the design: a `SendMessage` with no `MessageDeduplicationId` whose reply is lost is sent again, and saved again. SQS's standard queues do the same.

Two fixes were weighed, and neither was built. The SDK's invocation ID could be a [sender](http-resends.md), but every request would then leave a mark for five minutes, so memory would grow with the rate.
It could instead give the job its ID. That helps only until the first has finished, and such IDs could not avoid a slow shard.

`SqsRetryTest` shows it, and is expected to fail.
