# Where SQS and Tidewater disagree

These were settled by reading what frameworks rely on, then running the Java and JavaScript SDKs, sqs-consumer, boto3 and Celery.

| Question | Rejected | Chosen |
|---|---|---|
| What is a visibility timeout of 0? | `release`. It costs no attempt, so `ApproximateReceiveCount` would stay at 1, and a framework that counts tries by it would retry a poison message for ever | `fail` with no wait |
| What follows an expired timeout? | Our backoff, which makes the third receive 5 s late and the fourth 30 s. Or no backoff at all, which uses up the attempts within minutes of an outage | Ten immediate redeliveries, then the backoff |
| Where do spent messages go? | Only our dead letters. But applications read their dead-letter queue with `ReceiveMessage` | The receive that passes `maxReceiveCount` enqueues a copy, and completes the original once that is saved. The copy's ID comes from the job's key, so a repeat is a duplicate |
| Where are queue attributes kept? | In each gateway, which then disagree. Or as fields of a policy that no node acts on | Opaque `labels` on the queue's policy, which every client already caches |
| Do queues have to be created? | Yes: it would need a registry, and Java producers would make queues that SQS workers cannot see | Every queue exists |
| Who checks rights? | The gateway, with a second copy of the rules | The gateway only learns who is calling, and uses a Java client that holds that token |
