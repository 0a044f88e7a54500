# A block that could be read again still cost its jobs (K113)

**Found by** reading, and then shown on a simulated node with one copy.

**How it showed.** A block of a spill file was unreadable for half a minute. Its jobs were still shown as `damaged` afterwards, and never ran.

**Cause.** `Damage` gave a record up after eight quick tries, until the node restarted. The scrub went on reading it, but took note only of failures.

**Fix.** A record that the scrub finds whole is mended.

**What it leaves.** A compaction, a move or a salvage still deletes the file while the block is bad. Keeping it would hold its room for good, for a block that may never return. A flipped bit in a job's record still costs that job, as the record has no second checksum to confirm a mend.

**Tests.** `FailingReadsTest.theJobsOfABadSectorRunOnceItCanBeReadAgain`.

`EveryFileDamageTest` tries a flipped bit, a zeroed sector and a read error on each kind of file that a simulated node has, with one copy and with three. `RocksIndexTest.aZeroedSectorInAnyFileIsHarmlessOrNoticed` adds the index's files. Neither found a new bug.
