# Batches, chains and bulk handlers in the clients

Five HTTP clients needed what Java had. The aim was to write each rule once.

## What moved into the gateway

| Rule | In each client it would take | Instead |
|---|---|---|
| Giving an open batch its count | A second kind of request, with its own loop over nodes and pauses. Go, Ruby and PHP can only post batches of items | An item `{"batch", "parts"}` among the jobs, which every client's batcher already resends. A writer always sends it, so the shard also checks a fixed count, and no client parses a handle |
| A completion whose follow-ups are refused | A second outcome after the first one's answer. A worker's close waits only for the outcomes sent so far, so each would have needed more bookkeeping | `settle_if_refused`. The gateway snoozes or fails the job, and answers only once that is durable |
| The limits on follow-ups | Counting jobs and bytes | Nothing. The refusal becomes the attempt's error. Java, which has the limits in its own code, fails such a job at once and for good |

Java tries for ten seconds before it snoozes. The gateway does not, because the other outcomes of that request would wait for their answers meanwhile. So at a quota an HTTP worker's handler runs again sooner.
If a request is refused as a whole, by a proxy's limit or for a field of the wrong kind, the worker warns and the lease runs out. That costs an attempt, and never completes the job without its follow-ups.

Python listed a job's options twice, and would have done so seven times. They are now one `TypedDict`.

## Bulk handlers

All follow [Go's choice](go-client.md): jobs gather before their start, so one that is cancelled or expires in the wait does not run. A wrapper round a plain handler would have been a tenth of the code, and would have broken that promise.

Go checks each waiting job every 750 ms. The others only renew a waiting job's lease, and check the whole call once, when it is due and some job is no longer fresh. That sends less in a long wait, and costs such a call one round trip.
A check that is over 500 ms behind the first answer gives its job back, or one stopped shard would hold up every call. They tell of a start only when the call begins, so unlike in Go a crash in the wait leaves a job able to expire.

In Python and Ruby a call has one thread, not one for each job. In Java it bypasses the application's executor, since a wait in that one's queue would need the checks again. It bypasses `aroundHandler` too, whose hook may call a job's handler later or never.

The gain of a bulk handler is the application's, and was not measured.
