# A purge that was hung up on ran later, and deleted newer jobs

**Found by** an independent, model-run test of the HTTP and SQS interfaces. One call of boto3's `purge_queue` timed out at a paused node, and succeeded at another. 500 messages were then saved.
The paused node went on, read the request, and deleted them all.

**Cause.** A gateway handed a change to its client and forgot the caller. The client then sent it, resent it and took it from shard to shard for 15 s. Its own copies were fenced, but nothing tied them to a retry at another gateway.

**Fix.** Each change has a `Caller`, which the client asks before every try. That covers bulk operations, cancels, edits of policies, limits and schedules, extensions, and batches with a `run_again`, over HTTP and SQS.

| Where the request waited | What stops it |
|---|---|
| In a socket, with a FIN, a reset or the end of its TLS stream behind it | The hang-up is read before the first try is sent |
| In the gateway, between two tries | The hang-up |
| In a stopped process, read or unread, behind a proxy that keeps its connection open | `Stalls`. After 1.5 s of standing still, a node sends no change that it had read, or reads in the next second |
| A bulk step, on its way from the gateway to a shard | It must arrive within a second of cluster time, or be sent again. From cluster format 4 |
| An SDK's `PurgeQueue` or `DeleteQueue`, anywhere | Its tries share a name, made of `amz-sdk-invocation-id`. A shard that has heard a retry turns away earlier tries for five minutes |

A cancel that has left the gateway names its job, and an edit the map that it knew, so neither needs a deadline.

**Not taken.** Bounding a purge by `X-Amz-Date` would go by the caller's clock, which may be 15 minutes off, and so would spare jobs that it must remove.
A half-close cannot be told from a hang-up: a probe's reset would prove that a caller has gone, but silence would not prove that it is there.

**Cost.**

- A caller that half-closes before the reply to such a change now gets a 503 that says why, unless the change was already on its way. Reads, other enqueues and other outcomes are served as before.
- After a stall, such changes get 503 for about a second, and a bulk operation that was running ends with one.
- `PurgeQueue` used to go on after a hang-up. It now stops, and the SDK's retry takes the rest.
- A gateway whose cluster time is over a second behind a leader's cannot run bulk operations.

**Tests.** `AbandonedRequestsTest`, `CallerTest`, `StallsTest` and `LateRemovalTest`.

**What it left** was [a copy that shows no sign of its age](delayed-http-copy-looks-new.md). [Bounds](../removal-bounds.md) have since replaced the deadline of a bulk step, and `Stalls` for purges and deletions over HTTP.
