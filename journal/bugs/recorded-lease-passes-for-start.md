# A limited job that went back unseen is spared by a later expiry

**Fixed by [keeping the start on the lease](../lease-revisions.md#a-job-that-nobody-saw). Found by** model script 88031001602, which shrinks as 88031001754. It needs no fault.

**How it shows.** A job with no expiry, under a shared limit, was sent to a Java worker 1.4 ms before that stopped. The worker had the lease recorded, and then gave the job back. No handler saw it.
An expiry of 2 s was set next, and the job still waited 2.3 s after its deadline. [The docs](../../docs/using/jobs.md#expiry) say that such a job does not count as begun. It is not lost, and can start late.

**Cause.** A worker tells of a start only if the job could expire. So for any other job, the dispatcher reports the record of a limited lease as its start (`Lease.isBegunAfter`).
The give-back ends that presumption at the dispatcher, but the shard has stored it, and [no outcome takes back a start](job-awaiting-thread-starts-after-expiry.md). By the code, an order key has the same effect as a limit.

**Considered at first.**

- Presuming nothing at the record. If the dispatcher and the worker were then lost, a half-done job could expire, which is worse.
- A renewal at the start of every limited job. That is one more write for each, and older clients send none.
- A release that takes back the start. The shard no longer has the time at which the job fell due, and cannot tell this lease's start from an earlier one's. Both would need new fields.

The script also pauses the queue, which plays no part.

**Test.** `ExpiryTest.norALimitedOneThatWentBackUnseenOnceItsLeaseWasRecorded` failed before.
