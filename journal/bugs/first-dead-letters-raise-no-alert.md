# A quiet queue's dead letters raised no alert

Fixed. **Found by** an independent, model-run test of the monitoring.

**How it showed.** An empty queue got 30 jobs, which all died. `TidewaterDeadLettersGrowing` never fired.

**Cause.** The rule subtracted the count of 15 minutes before, and a queue with no jobs has no series.

**Fix.** A missing series counts as zero. That alone would fire for old letters when scraping begins or a label changes hands, so it also takes an earlier scrape, and a rise in the cluster's total.

**Not changed.** `rate()` misses a counter's first burst too. But `TidewaterAttemptsFailing` wants ten minutes of failures, so one burst never fires it anyway.

**Test.** Two cases in `deploy/alerts-test.yml`. The first failed before, and the second guards against the false alarms.
