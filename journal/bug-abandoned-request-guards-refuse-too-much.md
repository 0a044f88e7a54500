# Open: the guards against abandoned requests refuse too much

**Found by** an independent, model-run attempt to break [their fix](bug-abandoned-purge-deletes-later-jobs.md), 41315b3c. Its parent has none of these. The causes are from reading.

| How it shows | Cause |
|---|---|
| A lone node was paused for 1.7 s, and was back a second before a Python worker's lease of 4 s ended. The job ran again, in 9 of 9 cases | After a stall the node refuses extensions for a second, even those that only lengthen a lease |
| After 16,000 `PurgeQueue` calls in 80 s on nodes of 512 MB, a new client's enqueue ended as unknown | Each SDK purge keeps a sender's mark for five minutes, so new senders find no room |
| A gateway whose link to the shards took 1.1 s got 503 for every purge | Each try of a bulk step must arrive within a second |
| A proxy's repeat of a purge took 12 s, where it had taken 1.4 s | The second gateway must count past the first one's tries |

None loses a job, as the bug that was fixed did, so the fix stays. Nothing has been tried, and there is no test yet.
