# One failed read in a salvage destroyed intact jobs

**Found by** an independent, model-run test of storage: 1,618 of 40,000 jobs. The scan took a window that failed for zeros, and the file was deleted afterwards.

It has the cause and the fix of [failed-read-erases-jobs](failed-read-erases-jobs.md). The old index had [the same fault](salvage-gives-up-on-index.md).

**Test.** `FailingReadsTest.readsThatFailInASalvageCostNoJob`.
