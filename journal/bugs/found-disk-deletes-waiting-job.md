# A lost disk that turned up deleted a waiting job

**Found by** an independent, model-run test of salvage.

**How it showed.** While one node was down, 30 jobs died, and their IDs got new jobs that were edited and died too. After `accept-risk` the first 30 waited again. When a lost disk came back, all 30 were gone.

**Cause.** `Merger` took any earlier unfinished job with the ID for the owner of a later payload, and a dead payload superseded its owner. By the same guess it left the letter out if the other job had been edited since.

**Fix.** A dead payload takes the place only of a letter that died in the same millisecond. [salvage-gives-edit-to-other-job](salvage-gives-edit-to-other-job.md) removes the rest of the guess.

**Test.** `SalvagedLettersTest.anEditedLetterAndAnotherJobWithItsIdBothStay`.
