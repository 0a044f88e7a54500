# A planned promotion forgot when a rate last started a job

**Found by** an independent, model-run test of the standby, on real nodes.

**How it showed.** Ten types could each start one job an hour, and each did. After a promotion with no loss, all ten started another within seconds.

**Cause.** The last starts are logged in fences, which a standby did not get, as their epochs and horizons mean nothing there.

**Fix.** Each snapshot brings the starts of the last minute, or all for a first one, in fences that say nothing else.

**Cost.** Up to 40 bytes in each snapshot for each start of that minute under a rate below one a second.

**Test.** `StandbyTimeTest.aSlowRatesIntervalLastsThroughThePromotion`.
