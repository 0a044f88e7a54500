# Damage in the last batch, with a power cut, was dropped in silence

**Found by** reading, when [the mark](../flipped-bits.md#wider-damage-in-the-last-batch) was built.

**Cause.** The mark that proves a batch was synced was not synced itself. Nothing else can tell damage there from a torn write.

**Fix.** While a node commits alone for any group, it syncs the mark before it counts the batch as durable. With peers it does not need to, since they vouch for a replica that returns.

**Cost.** With one copy every commit takes two syncs, one after the other.

**Test.** `DamagedLogTest.damageInTheLastBatchIsNotTakenForATornWriteAfterAPowerCut`.
