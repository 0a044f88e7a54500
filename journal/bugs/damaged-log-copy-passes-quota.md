# The copy of a damaged log could pass the quota

**Found by** simulator seeds 21030747 on 1444074a and 40330386 on 2bf055e5 (`DISK_WITHIN_QUOTA`), by 1 to 2%.

**Cause.** The copy may hold the last of some jobs, so it comes before the quota. It was as large as the log, and the ballast is only as large as the smallest log.

**Fix.** Only the files from where writing resumes are copied. The others get a second name, and the log treats them as it does kept segments: it never writes them again, and makes a new reserve. The ballast pays for that.

**Without hard links** the copy was still whole, and passed a full quota by 6% in a test. It must now fit the quota, or the log is moved instead. Bounding the copy alone was not enough, as the log then made a new reserve beside it, so room for that is set apart first.
The log's mark moves with it. Otherwise an only copy would take damage in its last batch for a torn write, and go on without an operator.

**Tests.** `FullStartTest.theCopyOfADamagedLogStaysWithinAQuotaThatHasNoReserveLeft` and `aDamagedLogWhoseFilesAreAllInUseGoesOnWithinSuchAQuota`; `SalvageTest.aFullOnlyCopyWithNoHardLinksKeepsItsDamagedLogWithinItsQuota`.
