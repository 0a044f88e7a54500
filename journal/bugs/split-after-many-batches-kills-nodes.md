# Adding a node killed the others, after many producers had sent large batches

**Found by** an independent, model-run test of sizes.

**How it showed.** 5,000 short-lived producers each sent 1,000 jobs, and a fourth node joined. Two or three nodes stopped with `an entry may have 3145728 bytes`, and again after a restart.

**Cause.** The entry that opens a split's child held all of the parent's marks, recent outcomes and notes. Only its fences were divided. Every leader of the child threw, after the parent had given up the range.

**Fix.** `ChangesInParts` divides those among entries, and the range comes in the last. They are blind writes, so a leader that dies halfway leaves nothing to undo. Nothing new is stored, and a split that an older release could not finish goes on.

Ordinary entries did not count notes, outcomes or the answers to turned-down jobs toward their size either. Now they do.

**Left.** The serials that a shard remembers are bounded by its count of senders and by five minutes of traffic, and not in bytes. Counting them against the senders' budget would make a few hundred batch producers wait for minutes, so that was not done.

**Test.** `SplitOfManySendersTest`. Both cases threw that exception before the fix.
