# A salvage kept the older of two edits

**Found by** an independent, model-run test of salvage.

**How it showed.** 100 jobs were each edited twice in one batch. After the loss of the only index, 61 ran with the first of those edits.

**Cause.** A kept segment still has the replaced edit. Both had one enqueue time, and `Merger` left out a payload that was no later than the job's.

**Fix.** Of two with one time, the later to arrive wins. Such edits lie side by side in the log, which is read in order. That also holds for records that 0.3.0 wrote.

**Not chosen.** Giving each edit a later time than the last would put a burst of edits into the future, beyond a purge's bound.

**Test.** `SalvagedPayloadTest.ofTwoEditsInOneMillisecondTheLaterCarriesOn`.
