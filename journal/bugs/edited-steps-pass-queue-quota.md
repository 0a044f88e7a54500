# Follow-ups of edited steps passed a queue's quota

**Found by** an independent, model-run test of chains at a quota, on real nodes.

**How it showed.** Steps of 100 KB were edited to 2 bytes by `run_again`. Their follow-ups of 90 KB took the queue beyond its quota and its reserve.

**Cause.** A completion got credit for its job's first record. A queue's quota counts only the newest payload, so the credit was for room that had been given back already.

**Fix.** The credit in a queue is the newest record's length, for follow-ups and for moves. On the disk it is still the first record's, which stays until the job goes.

**Test.** `FullChainsTest.anEditedStepFreesOnlyItsNewestPayload`.
