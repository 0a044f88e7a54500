# A salvage dropped the last whole copy of a job whose damage the leader had forgotten

**Found by** an independent, model-run attempt to break [the fix for a damaged survivor](damaged-job-stops-survivor.md). After a restart, 26 of 60 jobs never ran.

**Cause.** Damage is known only in memory, from a read. The leader found the job by its ID without reading it, and left the whole copy out as already there. It did so always for a damaged payload of `run_again`.

**Fix.** Before a salvage or a merge leaves a job out, the leader reads the record that it would be left out for. A whole payload takes a damaged one's place too.

**Cost.** One read for each job that is there already.

**Test.** `LostDisksTest.aWholeCopyIsNotDroppedForARecordWhoseDamageIsYetUnknown`.
