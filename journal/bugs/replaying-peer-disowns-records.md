# A replica that was replaying its log said that it lacked records in it

**Found by** an independent, model-run reading of [the fix for a damaged survivor](damaged-job-stops-survivor.md). A test on simulated nodes showed the wrong reply. No job was seen to be lost.

**Cause.** A replica said that it surely lacked any record that it had not applied. The asker could then give up a damaged one, and a split would move its placeholder out of that peer's reach.

**The first fix** kept it silent about later numbers while committed entries waited to be applied. It still disowned a record whose commit it had yet to hear of. That was thought to last a heartbeat, but a replica that crashes then, and returns too far behind for the log, never hears.

Staying silent about its uncommitted entries too would deadlock: such a replica needs the asker's placeholder in order to catch up.

**Fixed.** It reads the entries that it has not applied, and offers the records in them. A deposed leader may have left another job under the same number, so the asker compares the hash and the enqueue time, and takes a mismatch as a lack.

**Tests.** In `LostDisksTest`: `aPeerThatIsReplayingItsLogDisownsNoRecordInIt`, `aPeerThatNeverHeardOfACommitStillMendsItsRecord` and `aDeposedLeadersRecordMendsNoJobOfItsNumberAndHoldsNothingUp`.
