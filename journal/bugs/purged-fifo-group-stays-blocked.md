# A purged FIFO message still blocked its group

**Found by** an independent, model-run test of the SQS endpoint. It had been received with a timeout of an hour, and the next message did not come in 68 s.

**Cause.** A removed job keeps its key's turn until its lease ends. SQS forgets a purged message at once.

**Fix.** A FIFO queue's job that is purged under a visibility timeout leaves nothing behind. Under a `concurrency` its lease stays, or that limit could be passed. From cluster format 6 that lease is marked as out of its line, so it keeps only its slot.

**A mistake.** At first a cancel freed the group too. `ChaosCommandTest` then saw two jobs of one key run at once. `SqsLivesTest.aCancelledMessageInFlightStillBlocksItsGroup` covers that.

**Test.** `SqsLivesTest.aPurgedMessageInFlightDoesNotBlockItsGroup` and `underAConcurrencyAPurgedMessageKeepsItsSlotButNotItsGroup`.
