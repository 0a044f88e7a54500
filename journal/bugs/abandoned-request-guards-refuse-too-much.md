# The guards against abandoned requests refused too much

**Fixed. Found by** an independent, model-run attempt to break [their fix](abandoned-purge-deletes-later-jobs.md), 41315b3c.

| How it showed | Cause | Fix |
|---|---|---|
| A lone node was paused for 1.7 s, and was back a second before a Python worker's lease of 4 s ended. The job ran again, in 9 of 9 cases | After a stall or a hang-up the node refused extensions, even those that only lengthen a lease | Such an extension goes on with a flag. Whoever holds the lease refuses it only if it would shorten it. The job ran once in 3 of 3 cases |
| After 16,000 `PurgeQueue` calls on nodes of 512 MB, a new client's enqueue ended as unknown | Each SDK purge kept a sender's mark for five minutes | Bulk calls have their own bounded table. The enqueue now succeeds |
| A gateway whose link to the shards took 1.1 s got 503 for every purge | Each try of a bulk step had to arrive within a second | The deadline is deleted, as every step has a [bound](../removal-bounds.md). This was not run again |
| A proxy's repeat of a purge took 12 s, where it had taken 1.4 s | The second gateway had to count past the first one's tries | All tries of one SDK retry have one number. After a purge of 200,000 jobs the repeat took 0.02 to 0.04 s, where 18101d19 gave up after 15 s |

**Not taken.** Answering `ok` to every flagged extension, and keeping the later end, needs no refusal. But a caller who is still there, and wants a shorter visibility timeout, would be told that it had one.
The gateway cannot decide, since it does not know when a lease ends.

**What stays.** `Stalls` still guards the changes that name nothing: edits, `run_again`, redrives, `retry-now`, cancels with no key and SQS purges.
At cluster format 4 an old node may hold the lease, so extensions are refused as before, and a retried purge still takes a sender's mark.

**Tests.** `AbandonedRequestsTest.aRenewalThatLayThereIsTaken`, `StaleTest.anExtensionThatMayBeLateLengthensALeaseButDoesNotShortenIt`, `NotesTest` and `LateCopiesTest.aProxysRepeatOfAnSdksRetryNeedNotCountPastTheFirstGatewaysTries`.
