# A type's run time and cause were those of workers that had gone

**Found by** an independent, model-run test of the clients. A deploy mended a slow handler and added another. While the backlog lasted, `mean_run_us` stayed near 2 s, with handlers of 20 ms.

**Cause.** Since [47dc5c5b](two-resting-pollers-starve-types.md) an unused pool is kept beside a live one. Statistics took the longest run time of all pools, and the cause of the oldest. No release had this bug.

**Fix.** They go by the pools that are in use, or else by the one that was used last.

**Cost.** None.

**Test.** `GoneWorkersTest`.
