# A full standby never followed a drain that left many finished jobs

**Found by** the simulator, in a test that was written for [another bug](standby-loses-dropped-results.md).

**How it showed.** A standby was full, and the primary's 6,000 jobs were purged under `keep_finished_ms`. A minute later the standby still had its 2,077, and no room.

**Cause.** A page has a delta only once the records of finished jobs are level. A full standby refused every page with no delta, and so those records too.

**Fix.** From such a page it takes just the records of finished jobs, which have a room of their own.

**Test.** `StandbyTest.aFullStandbyFollowsADrainThatLeavesManyFinishedJobs`.

**Cost.** None while the standby has room.
