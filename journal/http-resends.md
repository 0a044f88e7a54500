# Shards know an HTTP client's resends

## The problem

A Node.js or Python client left a silent node and sent its jobs to another. Each gateway then enqueued them as its own, so the shard saw two unrelated requests. The first could come seconds later.

## Options

| Option | Outcome |
|---|---|
| A deadline in each request | Partial: the late copy in the report was under 3 s old. Kept only for copies older than a shard's memory |
| The gateway sends under the client's sender | Its batches mix callers, and a request has one sender. Each caller would need requests of its own |
| The Java fence, by request number | Two gateways' numbers have no order |
| **Each job carries its origin, and the shard records each serial's answer** | Chosen |

A job is checked against two marks: the gateway's and its origin's. A mark used to list only saved serials. From cluster format 4 it lists duplicates and refusals too, with their answers,
so a copy is answered and never decided again. Below format 4 a late copy is stopped if its job was saved or its client has gone on, which leaves out a duplicate or a refusal that was its last.

Each client has one batch of jobs out at a time. That gives their order, and makes the first serial of a batch the floor. Jobs that are tried again share the next batch with new ones.

Shards forget a sender after five minutes. So a client stops resending after three, and a gateway refuses a try that is over a minute old. The client goes by the clock in the last reply, so its own may be wrong.

## What it costs

- A second mark for each such job, and some 100 bytes for five minutes in each replica for each client that has used its shard, [up to a bound](bugs/short-lived-clients-kill-nodes.md).
- One batch in flight where Node.js had four and Python two. A batch with a job for a shard that has no leader holds up the client's other jobs, for 15 s at most each time.
- One client's top rate, with jobs of 64 B and three nodes on the same four cores: Node.js fell from 79,000 jobs a second (63,000 to 103,000) to 47,000 (42,000 to 48,000),
  and Python from 25,000 to 20,000. These are medians of three alternating runs against the same nodes, on a busy machine.

## What is left

An SQS SDK's retry has no sender or serial, and [is known by its invocation ID](bugs/sqs-retry-makes-second-message.md) instead.
