# On a disk that another program has filled, many failures stop all calls

**Open. Found by** `scripts/full-disk DIR PORT program failing`. Calls stopped after 142,000 failures, until space came back.

**Cause.** Each failure adds a status to the index. The room that is kept for those lies free, so another program can take it.

**Tried.** Holding that room, 64 bytes a job, in the ballast. The test below then passes. One run of the script on real nodes, on overloaded cores, showed nothing either way: it made only 17,335 failures
while the disks were full, and about 200 a second after that. The change also takes free room in which RocksDB compacts, which no simulated index shows, so it was not kept.

**Test.** `OutOfRoomTest.everyJobCanFailThoughAnotherProgramHasTakenTheLastByte`, expected to fail.
