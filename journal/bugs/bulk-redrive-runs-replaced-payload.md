# A bulk redrive ran salvaged payloads that had been replaced

**Found by** an independent, model-run test on a real node with one copy, whose log was removed. All 36 letters of edited jobs ran, though their errors said that they had been replaced. Twelve of the lost edits had asked for an hour's delay.
A stricter `SalvagedPayloadTest` then showed the same for a middle edit of a completed job.

**Cause.** A bulk redrive skips an ID that has several salvaged letters. These had one, as the other payloads were unreadable or known to have ended.

**Fix.** The salvage marks such a letter as it marks one whose ID has had a later job. Marking it as replaced would also refuse a redrive by key, though it may be the only payload that is left.

**Tests.** In `SalvagedPayloadTest`: `aFirstPayloadWhoseEditCannotBeReadWaitsAsALetterThatSaysSo` and `aReplacedEditOfAJobThatHasEndedWaitsAsALetterThatSaysSo`.
