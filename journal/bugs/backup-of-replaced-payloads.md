# A backup of grown payloads killed two nodes

**Found by** an independent, model-run test of backups.

**How it showed.** 1,200 jobs of 100 bytes were each given 600 KB, and each leader that the backup asked ran out of heap.

**Cause.** That of [grown payloads](grown-payloads.md).

**Fix.** The same.

**Test.** `ReplacedJobTest.aStepIsBoundedByTheNewestPayloads`.
