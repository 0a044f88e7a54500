# A paused Node.js or Python client resent jobs that the shards had forgotten

**Found by** an independent, model-run attempt to break [the clients' fence](../http-resends.md). A client lost a reply, and stood still for 330 s while it backed off. On waking it sent the jobs again, and 7 or 8 of 8 ran twice.

**Cause.** Its deadline was checked only after each try.

**Fix.** A job that may have been saved is also checked before each. The three minutes go by the calendar, as a monotonic clock does not count a suspended machine's time.
The same test saw that a job with a serial and no ID got a new ID at each try. Such a job is now invalid.

A second reading found that the halves of a batch that was refused as invalid skipped that check. It now lies in the try itself.

**Cost.** A job whose timeout ends during a back-off gets no last try.

**Tests.** `HttpProducersTest.aClientThatWakesPastItsTimeoutResendsNothing`, `norDoesItResendThemInHalvesOfARefusedBatch` and `aNumberedJobWithNoIdIsInvalid`.
