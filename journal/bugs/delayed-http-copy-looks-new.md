# An HTTP request that is delayed on its way looks like a new one

**Fixed for removals.** It is what the fix of [abandoned purges](abandoned-purge-deletes-later-jobs.md) left, and was found by reading that.

**How it showed.** A proxy held a purge. Its caller gave up, repeated it with success, and saved 100 jobs. The first copy then arrived, with no hang-up right behind it, and removed them all.

**Why no node can fix it alone.** Take two histories. In one the caller sends a purge, gives up, purges again and saves a job, and then the first copy arrives. In the other it purges, saves a job, and purges again on purpose.
The nodes get the same bytes at the same times in both. The job must stay in the first and go in the second, so any rule is wrong in one.

**Fix.** The caller tells them apart: [a removal names what it saw](../removal-bounds.md).

**The limit that stays.** By the same argument, a late copy looks new if it is a cancel with no key, a redrive with no `to_ms`, a `retry-now`, an edit, a shortening of a lease, a `run_again` with no `Tidewater-Sender`, or a `PurgeQueue` with no SDK's headers.

A second look closed one case: an SDK's `PurgeQueue` that is over five minutes late. For the others these were weighed, and none was built:

| Idea | Why not |
|---|---|
| Refuse a bare cancel or `run_again`, and supply the key | Programs that follow the manual would stop working |
| Refuse one only if its ID was cancelled or replaced a short while ago | Cancel, enqueue, cancel is ordinary use, and so is a second edit |
| Redirect a bare cancel to its keyed URL, which a dead caller would not follow | curl and many libraries do not follow it either, so their cancels would do nothing |
| Go by a signed request's date | It has whole seconds, from a clock that may be 15 minutes off |
| Go by when the connection was opened, or its first byte came | A proxy may hold the whole request, and then send it on a new connection or a pooled one |
| Send an interim reply, and act only if the caller is still there | The proxy takes it. No documented caller answers one, so a live caller sends nothing that a dead one does not |
| Set a cookie that dates the caller's next request | curl and most libraries keep none, and a first request has none |

**No fix is possible for these (K3).** For each, a node gets the same bytes in two histories that need opposite results.

| The node gets | If the last is a held-up first try | If the caller has just sent it |
|---|---|---|
| Cancel X, enqueue X, cancel X | X must stay | X must go |
| `run_again` with A, with B, with A | B must run | A must run |
| `PurgeQueue`, a send, `PurgeQueue` | The message must stay | It must go |

A bare caller sends one request and reads one reply, so the node cannot ask it which. Acting is wrong in one history, and ignoring the request is wrong in the other. Refusing is safe in both, but breaks the second, which the manual allows. Only the caller can add what tells them apart: a key, a sender or a call's ID.

**Tests.** `AbandonedRequestsTest.aCopyThatWasDelayedWithNoSignOfThatRemovesNoLaterJob`, `BoundTest` and `HttpRemovalsTest`. `AbandonedRequestsTest.soDoesALateCopyOfOneThatNamesNone` is expected to fail. So are `aLateCopyOfAnEditWithNoSenderSparesTheNewerPayload` and `aLateCopyOfAPurgeQueueWithNoSdksHeadersSparesALaterJob`.
