# A completed ID can read `dead` again

**Found by** an independent, model-run test on real processes.

**How it showed.** An ID dies as one type, and then completes as another that has `keep_finished_ms`. Once that record expires, the look-up gives the old letter.

**Cause.** `Lookups.showsLetter` hid a followed letter only if its own type keeps records. The model's `LookUps.latest` copied that rule.

**Fix.** An ID belongs to its queue, so both hide the letter if any type of the queue keeps records.

**Rejected.** Hiding it always. For a queue with no `keep_finished_ms`, 0.3.0's manual promises the latest dead letter. That also holds once the setting has been cleared.

**Test.** `LatestJobTest.norDoesOneThatHadDiedAsATypeThatKeepsNoRecords`.
