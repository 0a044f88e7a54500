# A node crashed at every start after its memory was lowered

**Found by** an independent, model-run test of real nodes.

**How it showed.** A node took 1.5 million jobs with `--memory 3GB`, and stopped cleanly. With 384 MB, three starts in a row ran out of heap.

**Cause.** The log held as many hot jobs as the old memory allowed, and the replay never waited for spills.

**Fix and cost.** See [the restart that replayed errors](restart-replays-errors.md), after which the same run had no crash. [A full disk](full-disk-fills-memory.md) needed more.

**Test.** `FullDiskMemoryTest.aBacklogDrainsAfterARestartWithLessMemory` and `aBacklogDrainsThoughItIsOverANewQuotaAndANewMemory`.
