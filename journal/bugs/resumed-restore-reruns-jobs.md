# A resumed restore ran the jobs of its last parts again

**Closed**, with all that it left, by [an import only adds](../import-only-adds.md). The rest describes the design before that.

**Found by** reading the manual, which admitted it. It was the cost of [an earlier fix](merge-reruns-finished-jobs.md).

**Cause.** A restore recorded its place every five seconds, and only between parts. Jobs after that place were sent again, and came back if they had finished.

**Fix.** From cluster format 6, a shard notes its place in each part, in the entry that saves the job (`Note.RestoredPart`). A part is named by the digest of the backup up to its end, and by a random name that the restore stores before it sends anything. So a note matches neither another backup nor a later restore of this one. It has the shard's last hash, as a split's child may copy notes that its parent made afterwards.

Notes alone, with no place in the map, were rejected: an upload cannot be told from another backup until its bytes have been read, so a shard would need a note for every part.

**Cost.** A note in each entry of restored jobs, and a change of the map for every 16 parts.

**Tests.** `BackupTest.aMergeAfterAKilledRestoreRunsNoFinishedJobAgain` and `ResumedRestoreTest.aShardKnowsItsPlaceInAPartThroughAFailoverAndASplit`.

**Still open.** After a purge, a resumed restore brings back the purged jobs, and with them finished ones of their type. Telling the two apart takes a record for each job. Remembering each completion during a restore was considered: for small jobs that takes as much room as the jobs, so a restore that had stopped at the quota could never finish. Two more ways were weighed for K27, and not built. Records of those completions would push out the results that users have asked to keep. A stand-in for each purged job would keep a purge from freeing a full disk. A list of the purged jobs' hashes would be exact only for small purges, as the shard logs its purges again with each step of a schedule. `ResumedRestoreTest.aJobThatRanBetweenTwoPurgedOnesDoesNot` is expected to fail.
