# A disk that turned up deleted the last whole copies of jobs that a split had moved

**Found by** an independent, model-run attempt to break [the fix for a damaged survivor](damaged-job-stops-survivor.md). 29 of 60 jobs that the disk had whole never ran.

**Cause.** The disk's log was a prefix of the survivor's, so it followed the leader and was not salvaged. It could mend only its own shard's records. The split had moved the placeholders to another, and it dropped its copies as strays.

**Fix.** A leader that has a damaged record after an accepted loss logs that epoch. Its heartbeats then make every replica from an earlier epoch diverge before it takes an entry, so that it is set aside and salvaged.

**A wrong guess.** Diverging as the split is applied is too late. The replica's log then has the new term, and the removal of the strays.

**Cost.** Such a node fetches all its replicas again, even if the damage has been mended meanwhile. The mark needs cluster format 4, as placeholders do.

**Test.** `LostDisksTest.damagedJobsComeBackWholeThoughASplitHasMovedThem`.
