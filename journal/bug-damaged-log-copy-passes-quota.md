# The copy of a damaged log can pass the quota

**Open. Found by** simulator seeds 21030747 on 1444074a and 40330386 on 2bf055e5 (`DISK_WITHIN_QUOTA`), by 1 to 2%.

**Cause.** The copy may hold the last of some jobs, so it comes before the quota. The reserve and the ballast usually pay for it: a node that jobs had filled stayed within its quota, also with a lost index set aside.
It passes the quota if the reserve is gone as well. The test lowers the quota to what the node holds, and it is then passed by 11%.

**Considered.** Moving the log aside still needs a new one, and an only copy would have to stop. Dropping the copy could lose jobs. Neither was built.

**Test.** `OutOfRoomTest.theCopyOfADamagedLogStaysWithinAQuotaThatHasNoReserveLeft`, expected to fail.
