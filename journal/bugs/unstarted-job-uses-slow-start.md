# A job that is given back unstarted, once its lease is on record, uses its slow rate's start

**Open.** Found by reading [the fix of unused starts](slow-rate-counts-unused-start.md).

**How it shows.** A job under a rate of less than one a second is leased and recorded, and then never reaches a handler. It waits a whole interval.
That takes a poller that hangs up just then, a worker that is stopping, or a record that comes over 250 ms after that of another job of the same poll.

**Cause.** A start counts once its lease is recorded. A release does not say whether the job had started, and one that had must count.

**What was tried.** The client can mark such a release as preceding the start, and the dispatcher can then list its claim as unused, which any issuer takes back. That is not built in yet.

**Test.** `UnusedStartTest.norDoesOneThatWasOnRecordTooLateForItsPoll` is expected to fail.
