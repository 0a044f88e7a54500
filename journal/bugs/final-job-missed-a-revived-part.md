# A final job started while a part that was back still waited

**Found by** an independent, model-run test of batches and chains on real nodes.

**How it showed.** A dead part that was sent again within 40 ms stayed counted as dead, in 44 and 61 of 400 batches, with no fault. After a confirmed redrive and a failover, up to 196 of 1,500 final jobs started early.

**Cause.** A revival was pushed to the batch after it was confirmed, so another part's end could overtake it. A letter that still owed its death did not owe the revival at all.

**Fix.** A final job acts on failures only after a [roll call](../roll-calls.md) of the failed parts. A letter whose ID is taken always owes a word, which keeps the shown progress right.

**Test.** `RollCallTest.aPartThatIsBackIsAwaitedThoughItsBatchWasNotTold`, `BatchHistoriesTest`.

**Cost.** See the roll call's. A final job now also awaits a cancelled part that was sent again.
