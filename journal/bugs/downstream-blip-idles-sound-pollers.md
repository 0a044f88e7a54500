# One blip of a downstream left sound pollers idle

**Found by** an independent, model-run test of the scheduling fixes. No release has it.

**How it showed.** All the running jobs of ten pollers failed at once. Of 280 retries, up to 167 started over 3 s late beside free slots, the last after 16 s.

**Cause, fix and test** are those of [the bad batch](bad-batch-idles-sound-worker.md). A peer had completed a job since these started, so each failure counted against its poller.
