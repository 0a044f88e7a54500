# A node that was restarted with less memory crashed at each start

**Found by** an independent, model-run test of 5226a23d. With 1,500,000 jobs waiting, three starts in a row crashed.

**Cause and fix.** The reproduction passes since e39f1ec7, by which a replica waits for memory as it replays its log. See [restart-replays-errors](bug-restart-replays-errors.md).

**Test.** Its own test, in `FullDiskMemoryTest`, is among [the commits that are set aside](fixes-set-aside.md).
