# A late copy of a purge deleted restored jobs

**Found by** reading, and shown by an independent, model-run test of backups.

**How it showed.** A purge succeeded, a backup was restored, and the same request arrived again. All 100 restored jobs went. In the simulated cluster, a purge or a deletion also took later jobs once the clocks had gone back by 1.2 s.

**Cause.** A bound was only a time. Restored and salvaged jobs keep their old times, and a shard follows a clock that goes back by over a second.

**Fix.** Each shard [ties a bound to a place in its log](../removal-bounds.md#a-bound-is-also-a-place).

**Cost.** It needs cluster format 6. Taking a bound is two rounds to the shards, and a request's first step waits for one more commit. Neither was timed. The very same request, sent again on purpose after a restore, also spares the restored jobs.

**Tests.** `BoundTest.aLateCopySparesWhatWasRestoredSince` and the three after it.
