# One redrive killed two of three nodes, if IDs had died often

**Found by** an independent, model-run test of sizes.

**How it showed.** 1,000 IDs died 70 times each, with errors of 2,000 characters. A redrive ended two nodes of 512 MB with `OutOfMemoryError`.

**Cause.** A search by ID held every record with one of its IDs, each with its error. Enqueues, look-ups, bulk operations, schedules, restores and the aging of dead letters all make that search.

**Fix.** `Namesakes` holds records whole up to a budget. Past it, it keeps the letters that the caller names, and of the others a few for each ID and type that stand for the rest, the last one added and the last one enqueued. The rest cost a few bytes each in a bitmap, and their statuses are not read.
If the store's bitmaps then show that one which stands for others is no dead letter, or that one which was left out is alive and not dead, the search is made again with that knowledge.
A restore has to compare a job with every letter, so it takes only as many IDs at a time as fit, and at least one.

**Not taken.** Leaving the errors out bounds nothing, and a status without its error could be written back.

**A wrong first fix** read every letter's status in order to choose. No node died, but the redrive of 70,000 letters gave no count within a minute.

**Left.** A search still reads each letter's entry in the tables of IDs.

**Merged letters.** Past the budget, a later letter that a merge had brought could stand for the one that held the ID, so that a repeat was saved. A merged letter [now holds no ID](../import-only-adds.md), and a search that seats one is made again with that ID's statuses.
That is the slow reading above, but only for an ID with such a letter. `theLatestStillHoldsItsIdBesideLaterOnesThatAMergeHasBrought` failed before.

**Also.** A damaged job was matched by its order key's hash, and so put the key's other IDs of the same batch in doubt. It is now matched by its own ID.

**Test.** `ManyDeathsTest`. Before the fix the search held every letter.
