# The BullMQ export dropped a past tick that awaited its retry

**Found by** an independent, model-run test of the guide to migrating.

**How it showed.** The manual's `export.mjs` left out a scheduler's tick that had failed once. No schedule makes that tick again, and the guide's next step removes the originals.

**Cause.** The script skipped every job of a scheduler, where a schedule replaces only the tick that is still to come.

**Fix.** It skips a tick only if that has never started and is not yet due. Ticks that are waiting, overdue, snoozed or awaiting a retry are exported. It costs nothing.

**Test.** `BullMqExportTest` runs the script from the manual, on a stand-in for BullMQ.
