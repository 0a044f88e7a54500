# Retries stopped all calls on a file system that only the node's own jobs had filled

**Found by** an independent, model-run attempt to break the fixes for full disks. One node with a quota of 400 MB on an ext4 of 200 MB took jobs of 20 bytes until it refused one. Each was to fail three times. After about two failures a job, no outcome was confirmed, and a restart did not always help. 5226a23d drains, so this was a regression.

**Causes.** Both are older than that release, which hid them by taking a fifth fewer jobs and leaving 72 MB free where there are now 23.

- With little free room the index [kept its old rows](full-index-keeps-old-rows.md), some 200 bytes for each failure. It grew to 99 MB, of which about 55 were in use.
- Nothing but memory bounded a checkpoint, and one that failed is tried again as it is. The stalled node had 23 MB of room, and offered all of it to the same write for ever. That write also asked for 96 bytes for each deletion, whose key has 13 to 29.

**Fix.** The index sheds old rows in room that the ballast lends it. A replica applies no more while the statuses that it has yet to write or delete would take a quarter of the file system's room, or the index's part of the ballast if that is more. It does not wait once the index refuses a write, as jobs can still finish then. A write asks for what its keys take.
The same node then drained after 985,972 failures, with an index of at most 70 MB.

**Wrong guess.** That one commit was the cause. Reverting cf8f79bb, aab31000 or 9d6e8451 did not cure it.

**Cost.** Where the file system has little room, a shard's calls wait for a checkpoint after every 5,000 to 65,000 changed statuses, depending on the quota.

**Tests.** `DiskSpaceTest.everyJobCanFailAgainAndAgainThoughTheIndexKeepsOldRows`, `failuresThatOutrunCheckpointsMakeNoneThatIsTooLargeForTheDisk` and `jobsWithStatusesStillFinishWhileTheIndexTakesNoWrite`.
