# Grown payloads ran a listing or a backup out of memory

**Found by** an independent, model-run test of `run_again`.

**How it showed.** 2,400 jobs of 5 bytes were each given 300 KB. A backup, or one listing, killed two of three nodes.

**Cause.** A sweep chose jobs by the size and time of their first records. The store then read the newest ones in their place.

**Fix.** The store reads only the records that it is given. A caller first pairs each job with its newest record (`StoreReads.findWithVersions`, `CurrentJob`), and chooses by that.

**Not done.** The report proposed keeping the size and time in the job's status. That changes a format, and misses the payloads that are already stored.

**Cost.** A second read of the index, where a step meets a replaced job whose payload has been spilled.

**Test.** `ReplacedJobTest.aStepIsBoundedByTheNewestPayloads`. Simulator seeds from 1,000,000,000 and `BackupTest` now have replaced jobs of very different sizes, though neither limits memory enough to show this.
