# The simulator wanted a schedule's ticks while dead letters filled the disks

**Found by** simulator seed 73036755 (`ONE_JOB_A_TICK`), on 5226a23d and on 84eb874e. The fault was the check's.

**Cause.** At the end every shard held only dead letters, and had no room. The manual lets ticks wait then. `Simulation` asked for them before it deleted the dead letters, so they could not come.

**Fix.** If ticks are missing, a shard refuses all jobs, and live jobs really fill a small file system, the disks are enlarged. Every tick must then come, once. In this seed all did, after a wait of a minute.

**Test.** The seed is in `once-failed.txt`. A run counts this path as `a tick needed larger disks`.
