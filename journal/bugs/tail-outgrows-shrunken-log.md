# A follower's shrunken log can be too small for what a new leader must commit

**Fixed in part.** **Found by** reading, while [a smaller case](shrunken-log-keeps-its-tail.md) was fixed. It has been shown only in the simulated world.

**How it shows.** A follower's disk is full, so its log has shrunk to four segments, and its group needs it for a majority. A leader is elected that holds more than three segments of uncommitted entries.
The group then commits nothing until that disk has room, or another replica is back. Nothing is lost.

**Cause.** Entries of an earlier term commit only with one of the new term, so the follower must hold them all at once. A leader bounded them by the size of its own log, and takes a large request whole.

**Tried.** Packing the entries, which is enough up to three segments.

**Considered.** Letting the log grow into the ballast. But that is the room which the same jobs need in order to leave the log, as where [a full replica is behind](full-majority-lacks-jobs.md).

**Fix, for most cases (K45).** A leader takes no more jobs while its group's uncommitted entries exceed its share of two segments (`RaftNode.tailBytes`). The bound was a quarter of the log, which is up to 30 segments.

**Cost.** A node's groups share at most 32 MB of uncommitted entries, or 8 MB under a quota of 1 GB. On long links that may lower throughput, which was not measured.

**Two more cases.** A large request was proposed whole, and a follower with a much smaller quota has smaller segments than its leader. Now every entry waits for the bound, and each follower reports the least size of its log, of which the smallest counts.

**Still open.** Each group's last entry may pass the bound, which adds up if many shards take jobs of a megabyte at once under a small quota. A follower of 0.3.0 reports no size.

**Tests.** `WalTest.aLeaderWithALargeLogTakesNoMoreThanFitsInTheSmallest`, in which none of 68 entries committed before, and both cases of `OutOfRoomTest.aNewLeaderCommitsItsTailThroughAShrunkenLog`. `WalTest.soDoesOneThatIsLargerThanThatLog` proposes past the bound, and is expected to fail.
