# A returning node ran out of heap while jobs were failing

**Found by** an independent, model-run test of 5226a23d. With 1,000,000 delayed jobs and 139 failures while it was away, a node ran out of heap in three of three starts.

**Cause and fix.** The crash ended with e39f1ec7, as in [catch-up-out-of-memory](bug-catch-up-out-of-memory.md), whose tests are the only ones for it. The reproduction then passed, with the node ready in 21 s.

**What is left.** A catch-up still [sends too many statuses](bug-split-with-retries.md).
