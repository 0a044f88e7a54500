# A follower's shrunken log can be too small for what a new leader must commit

**Open.** **Found by** reading, while [a smaller case](shrunken-log-keeps-its-tail.md) was fixed. It has been shown only in a test of consensus alone.

**How it shows.** A follower's disk is full, so its log has shrunk to four segments, and its group needs it for a majority. A leader is elected that holds more than three segments of uncommitted entries.
The group then commits nothing until that disk has room, or another replica is back. Nothing is lost.

**Cause.** Entries of an earlier term commit only with one of the new term, so the follower must hold them all at once. A leader bounds them by the size of its own log, and takes a large request whole.

**Tried.** Packing the entries, which is enough up to three segments.

**Considered.** Letting the log grow into the ballast. But that is the room which the same jobs need in order to leave the log, as where [a full replica is behind](full-majority-lacks-jobs.md).

**Not built.** A bound at the leader. `Proposals` already keeps sealed entries in `unsent`, and could leave them there while the group's uncommitted ones exceed its share of two segments. That would also split a large request.
It would cost some throughput under small quotas, and not help a follower whose segments are smaller than the leader's.

**Test.** `WalTest.soDoesOneThatIsLargerThanThatLog`, which is expected to fail.
