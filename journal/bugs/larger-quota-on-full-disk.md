# Raising the quota of a node on a full file system crashed it

**Found by** an independent, model-run test of storage: `ArithmeticException: / by zero` after a restart with 4 GB in place of 1 GB.

**Cause.** The quota sets the size of a segment. None of the old files counted as whole, and the log had its most files, so it made no reserve and had no capacity on a full disk.

**Fix.** After a change of size the log makes its reserve beside the old files. If the disk has no room for twice that, it keeps the old size until a later start. Deleting idle files to pay for the reserve was turned down, as all of them may hold jobs.

**Test.** `DiskSpaceTest.aBacklogDrainsAfterTheQuotaIsChangedOnAFullFileSystem`.
