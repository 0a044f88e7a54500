# The files of a copy of the cluster passed for its own

**Found by** a model's reading of [the check of added folders](../folders-from-elsewhere.md).

**How it showed.** A copy that was started for a drill has the cluster's ID, terms and job numbers. Its files, put under `damaged/`, were deleted unread if the shard had lost nothing. After an accepted loss they were asked which jobs had finished, so a job that only the drill had run was removed from the real cluster.

**Cause.** The ID was taken for proof of one history.

**Fix.** A node refuses a folder whose map has no member at the address that its own map gives. That cannot catch a copy at the same addresses, or one whose control group never ran. So no added folder, which is one with a `control/`, is trusted any more: it is not asked for finishes, does not excuse a missing index, and is deleted only once it has been salvaged.

**Cost.** Jobs whose ends only a removed node's files show now run again. An added folder that is not needed stays until the operator moves it. A copy that passes the check can still yield salvaged letters, which run only if they are redriven, and its terms are still recalled.

**Tests.** `AddedFilesTest` and `AddedFoldersTest.soDoThoseOfACopyOfTheClusterThatRanElsewhere`. All three cases failed without the fix.
