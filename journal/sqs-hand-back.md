# A message that is handed back for ever

## The problem

SQS keeps a message however often it is received. Ours became a dead letter after 21 receives, or 11 in a queue that was never created, and a consumer that hands back at once got
there within a second. To an SQS client the message had vanished. [sqs-mapping.md](sqs-mapping.md) had chosen this knowingly, and the manual listed it as a difference.

A receive must still count, since frameworks and redrive policies read `ApproximateReceiveCount`. So a hand-back cannot be a `release`.

## Options

| Where to say "no attempt is the last" | Why not |
|---|---|
| In the queue's policy, at `CreateQueue` | Misses a queue that was never created, and a receiver's token may not write policies |
| In the job, at `SendMessage` | Misses jobs that HTTP or Java producers send to SQS consumers, and would keep poisoned jobs alive for Java workers |
| In the outcome, as a new action | Covers `ChangeMessageVisibility`, but not a timeout that a shard judges after the dispatcher has died |
| In the job's status, as an extension | Complete, but works only once the cluster's format has been raised |
| **In the lease's ID** | Chosen |

Lease IDs start below 2^62, so bit 62 was free in every token, outcome and stored status. Whoever ends the lease can tell, and no format changes.

## What it cost elsewhere

Two checks had the old rule built in, and failed: a test that expected a poisoned SQS batch to stop at attempt 2, and the outside check's bound on attempts. That check now allows an attempt past the
policy only after an SQS receive, or where a fault may have hidden one.

## Terraform

Terraform 1.15 with the AWS provider 6.46 polls `GetQueueAttributes` after a create until every attribute reads back, and after a delete until it gets `QueueDoesNotExist`. Here every queue exists, and
programs rely on that. So `DeleteQueue` leaves a mark for ten minutes, which only the two reads that Terraform uses heed. With that, two queues with tags and a redrive policy were created, planned with no
difference, changed and destroyed.
