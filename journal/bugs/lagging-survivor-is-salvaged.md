# The only survivor's jobs become dead letters if it led while its disk lagged

**Open.** Found by reading the code, and then reproduced in the simulated world.

**How it shows.** A leader with a slow disk takes a burst of jobs and crashes, and the other two disks are lost. After `accept-risk`, a job that was saved well before the burst is a salvaged dead letter, and waits for a redrive.
Of 48 mixes of lag, burst and moment of the crash, three showed it: disks of 20 or 100 ms, 700 or 1,500 jobs, and a crash 500 ms after the burst. None did with disks of 5 ms or less.

**Cause.** A leader applies entries that its own log does not have yet, and a checkpoint taken then says so (`Rows.Lead`). After a loss, `Provenance` sets aside every replica that is [ahead of its log](survivor-ahead-of-its-log.md), as followers that are filled from that log would lack jobs.

No fix has been tried. It needs the design that was not taken there, in which the survivor's store is the truth.

**Test.** `SlowLeaderDiskTest.soTheyDoThoughItsDiskLagged` is expected to fail. The same steps pass with a fast disk.
