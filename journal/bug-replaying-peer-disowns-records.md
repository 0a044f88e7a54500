# A replica that was replaying its log said that it lacked records in it

**Found by** an independent, model-run reading of [the fix for a damaged survivor](bug-damaged-job-stops-survivor.md). A test on simulated nodes showed the wrong reply. No job was seen to be lost.

**Cause.** A replica said that it surely lacked any record that it had not applied. The asker could then give up a damaged one, and a split would move its placeholder out of that peer's reach.

**Fix.** While committed entries wait to be applied, it says nothing of later numbers.

**What is left.** It still disowns a record whose commit it has yet to hear of, which takes a heartbeat. Waiting for that too could hold up a shard whose next commit needs the placeholder.

**Test.** `LostDisksTest.aPeerThatIsReplayingItsLogDisownsNoRecordInIt`.
