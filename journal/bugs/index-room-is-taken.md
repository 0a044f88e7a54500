# A program that keeps taking room can use up the ballast while the index is written

**Open. Found by** runs of one real node on a full ext4, with a quota of 300 MB. A program that took every free byte each second stopped all calls after 255,892 snoozes.
One that did so ten times a second, from when most of 200,000 jobs had failed once, had the whole ballast within seconds, with and without [shedding](full-index-keeps-old-rows.md). Calls go on when there is space, and nothing is lost.

An independent, model-run test then stalled a node in 3 of 8 runs with a program that filled the disk once, slowly, and exited. One compaction had failed, and none followed, though 10 MB of ballast were left.
That [is fixed](one-fill-stops-shedding.md), unless the program goes on for long enough to take the ballast.

**Cause.** RocksDB makes its own files, so the room for a write of the index lies free while that lasts. If it is taken, the index must open anew, and the ballast offers twice as much for longer. Jobs without statuses need only small writes.

**Tried.** Smaller checkpoints, and a pause in the loans for shedding once one is taken. Neither closes the gap. That would take files that RocksDB overwrites in place, and its Java interface has no way to supply them.

A ballast that does not double its offer after one has been taken was also tried (K41), in the simulated world, and not kept. These are the rounds of writes before it was spent, from one seed:

| The room is taken at | Doubling | Not doubling |
|---|---|---|
| One try in 2 | 2 | 5 |
| One in 3 | 16 | 18 |
| One in 10 | 135 | 103 |

**Test.** `BallastTest.theIndexIsWrittenThoughAnotherProgramTakesAllThatLiesFreeMeanwhile`, expected to fail.
