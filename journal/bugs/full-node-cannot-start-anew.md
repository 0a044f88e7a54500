# A full node could not start once its index was damaged

**Found by** seed 20076 of the `full` [altered storms](../simulator.md), on d9840177. Shards that needed the node's answer waited for it.

**Cause.** With no room to copy its log, the node moved it aside, and with its ballast spent had none for a new one. It may delete its old files only when a leader says that they are not the last copy, and it could not ask before it had started.
A real node on an ext4 with no free block failed even with its ballast whole, as it makes folders and a new index before it opens the ballast.

**Fix.** A node starts with as many files of its log as fit, or none, and adds the rest as room comes. Meanwhile it confirms only what it has stored, and can ask about its old files.
The new index is paid for by a piece of the ballast, or else by `index-room`, a file that nothing else spends.

**Cost.** One more mebibyte in the data directory. A new node on a disk that is too small for its log warns and waits, where it used to stop.

**Considered.** Making the new log from the old one's files would overwrite what may be the last copy of jobs.

**Tests.** `FullStartTest.aFullNodeWhoseBallastIsSpentStartsAfterItsIndexIsDamaged` and `IndexRoomTest`. The simulator no longer excuses a failed start after damage.
