# A log that had shrunk for a full disk waited for ever for a commit

**Found by** the simulator, seed 5008222, once its expiring jobs ran longer. Every disk was full, and no shard drained.

**Cause.** A new leader had 72 KB of an earlier term's entries, which commit only with one of its own. Each node's log had shrunk to four segments of 32 KB, and those entries pinned three.
The follower lacked 302 bytes of them. Copying the entries forward would have packed them and made room, but the log declined that whenever it would free less than a segment and a half.

**Fix.** While entries wait for room, the log copies however little that frees, at most once in 250 ms.
Switched on only after the seed had been stuck for 8 s, it let every shard commit within two more.

**Wrong guess.** That the recent changes to when the log shrinks had caused it. The rule that declined the copy is older.

**Cost.** A node whose full log cannot commit rewrites a segment four times a second.

**What it leaves.** [Entries that are larger than the log itself](tail-outgrows-shrunken-log.md).

**Test.** `WalTest.aTailOfAnEarlierTermCommitsThroughAFollowerWhoseLogHasShrunk`.
