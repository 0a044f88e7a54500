# An only copy that lost its index in a move stayed down

**Found by** reading, and then a seeded test. `accept-risk` changed nothing, however often it was run.

**Cause.** The new node had the whole shard, and no vote yet. The old node, now empty, left it to the longest log to found the group again. The new node had settled long before, and so took no notice of the operator's word.

**Fix.** A learner with no leader answers that word by asking its peers. If no voter has a log and its own is the longest, it founds the group. Otherwise it changes nothing.

Letting the empty voter found the group would have given two founders, if the learner had restarted.

**Test.** `LostIndexInAMoveTest`.
