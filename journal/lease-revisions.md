# Extensions have an order, and a start belongs to its lease

Two groups of wrong answers came of what a lease's record lacked.

## The order of extensions

**The problem.** A kernel delivers a try that its gateway gave up. After a cut of 3 s, 8 to 20 of 30 leases that were confirmed as 12 s lasted 12 hours.
The earlier patch let a try only lengthen its lease, except for one try after a refusal. That left [this](bugs/late-extend-copy-undoes-shortening.md) and [its mirror](bugs/late-extend-copy-shortens-lease.md).

**The choice.** A lease has a revision. An extension names the one that it replaces, at first 0, and raises it. One that names another changes nothing, and is shown the true revision.
The gateway names that only while its caller waits. So every try names a revision that was current before its caller moved on, and the next confirmed extension outdates it.

| Not taken | Why |
|---|---|
| The sender numbers its extensions | An HTTP or SQS caller sends no number, and may change gateways |
| Order them by the gateways' clocks | Two extensions can be closer together than two clocks |
| Only the shard counts | The dispatcher ends leases, so it would have to take an extension on trial and undo it |
| A dispatcher shows a revision only once it is on record | The first design. While a shard is silent, a lease could then be extended once and no more, though its dispatcher keeps it through that today |
| Gateways remember revisions | It saves a round trip inside the cluster, for a table that needs a bound. Nothing measured asks for it |
| Java workers name revisions too | All their renewals ask for the same length, so it would only slow them |

A dispatcher shows its revision at once, so the log may never get it. If the shard then counted on from its record, it could reach a number that a stray try names.
It therefore starts its own at 2^40. That also outdates any report that the old dispatcher still has on its way.

When a shard passes an extension on to the dispatcher, it shows the revision that it has on record. That follows the dispatcher's within a commit, so rulings carry none.

**A wrong first version.** It sent a first try for any caller, and nothing more for one that had gone. `AbandonedRequestsTest` failed, as a shortening that lay in a paused node's socket was made.
Worse, every renewal but a lease's first was refused there, which would have [let leases run out again](bugs/abandoned-request-guards-refuse-too-much.md).
So a revision also has the length that was asked for. For a caller that may have gone, the gateway names none, and the extension counts only if it asks for that length again. On a lease that was never extended, it must ask for no less than the first length.
That can move the lease's end by how late the request is, and cannot undo another choice of length.

**Cost.** A lease's second and later extensions over HTTP, SQS or by hand take one more round trip to the dispatcher, with no commit. One that changes the length is dropped if its caller hangs up first, as only a shortening was before.
A held-up HTTP request that reaches a gateway late still looks like a new one.

## A job that nobody saw

**The problem.** "Begun" replaced the job's due time in the log, so nothing could take it back. When a poller of a limited queue hung up, 40 of 40 jobs later [started past their expiry](bugs/recorded-lease-passes-for-start.md).

**The choice.** The recorded lease holds the mark, and the job keeps its due time. The mark passes to the job when the lease ends, unless it ends by a release with `precedesStart`. A mark from an earlier lease stays.
The three clients send such a release for every job whose handler they never called, and HTTP takes `precedes_start` on a release. So their rule that made a dead letter of a job which expired between its renewal and its handler is gone.

Reading the Java worker showed one more cause than was known: it gave back a job that waited for a thread with a plain release.

A gateway now takes the time of its own check off `start_within_ms`.

**What stays.** If the release is lost with its worker, the job counts as begun. The cluster cannot tell that from a worker that died in the handler.

## The rigs

The model already refused an extension that acts after its answer, but the simulated network seldom delivered one so late. Each client there now sends all the tries for a lease again once an extension is confirmed.
The model no longer lets a job that went back unseen count as begun.

It [refused a look-up between an extension and its stale resend](bugs/model-misses-look-up-inside-resent-extension.md). Such a call now has two moments, as a waiting look-up has: the try takes effect, and later the lease must be over.
The old rule asked only that something had changed meanwhile.
