# A FIFO queue that was created again dropped messages

**Found by** an independent, model-run test. Ten messages with deduplication IDs that the deleted queue had seen were accepted and never delivered.

**Cause.** The shards still remembered the IDs, and the new queue made the same ones.

**Fix.** The new queue keeps the time of the deletion as a label, which is part of its IDs. That needs no new format.

**Cost.** A gateway that has not yet heard of the deletion uses the old IDs, for about a second at most. So does one of 0.3.0, so in a mixed cluster a repeat to such a queue may make a second message. The mark of a deletion is sure to last only ten minutes, which a raised `remember_ms` can outlast.

**Test.** `FifoTest`.
