# A job that is given back unstarted, once its lease is on record, uses its slow rate's start

Fixed (K92). Found by reading [the fix of unused starts](slow-rate-counts-unused-start.md).

**How it shows.** A job under a rate of less than one a second is leased and recorded, and then never reaches a handler. It waits a whole interval.
That takes a poller that hangs up just then, a worker that is stopping, or a record that comes over 250 ms after that of another job of the same poll.

**Cause.** A start counts once its lease is recorded. A release does not say whether the job had started, and one that had must count.

**Fix.** Clients mark such a release as preceding the start. The dispatcher then lists the claim as unused, and any issuer takes it back. A Java worker whose check is refused, or that is stopping, now marks its release too.

**Tests.** `UnusedStartTest.norDoesOneThatWasOnRecordTooLateForItsPoll`, and `aJobThatIsReleasedAfterItsStartHasUsedIt` for the other side.

## A lease that a new count voided (K170)

**Found by** simulator seed 1610000472 at e3d323c4. Under a rate of 1 and a `concurrency`, a job missed its second.

**Cause.** Its shard refused to record a lease of an old epoch. The claim ended as unused, but `Gate` gave a start back only under slow rates.

**Fix.** It now does so under any rate. In `ChangedLimitTest.aLeaseThatANewCountVoidsUsesNoStart` the next lease took 1,037 ms, and now takes under 300.
