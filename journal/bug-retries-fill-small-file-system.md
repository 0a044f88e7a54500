# Retries stop all calls on a file system that only the node's own jobs have filled

**Open. Found by** an independent, model-run attempt to break the fixes for full disks. One node with a quota of 400 MB on an ext4 of 200 MB took jobs of 20 bytes until it refused one. Each was to fail three times. After about two failures a job, no outcome was confirmed, and a restart did not always help. 5226a23d drains, so this is a regression.

**Cause.** The index runs out of room to compact in. Which commit brought that is not known. One run each, on 7bfa306c:

| Change | Jobs | Free at the refusal | Result |
|---|---|---|---|
| No ballast for statuses | 343,000 | 85 MB | Drains; the index shrinks from 79 to 55 MB on the way |
| aab31000 reverted | 285,000 | 23 MB | Stops; a restart cures it |
| 9d6e8451 reverted | 349,000 | 22 MB | Stops; a restart does not cure it |

**Wrong guess.** That cf8f79bb, which holds the room for statuses as ballast, was the cause. With it reverted, one run stopped all the same, with an index of 107 MB. So did the finder's one run of 9d6e8451, which precedes it.
The revert was dropped, as it brings back [an older bug](bug-statuses-need-free-room.md). Lending the ballast to a compaction was [tried before](bug-full-index-keeps-old-rows.md).

**Test.** None of its own, as the simulated index does not compact. `RocksIndexTest.rowsThatChangeAgainAndAgainOnAFullDiskTakeBoundedRoom` shows the growth.
