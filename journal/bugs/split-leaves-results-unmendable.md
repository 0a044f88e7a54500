# A table of results that was damaged after a split could not be mended

**Found by** an independent, model-run test of [an earlier fix](mend-trusts-restarted-peer.md): 16 of 1,500 results were not found, though two copies were whole.

**Cause.** The peers had shed the child's records, which the damaged table still counted. A mend accepted fewer only if some had expired.

**Fix.** A peer's answer says which hashes it keeps, and the mend does without the rest. The replica's own range would not do, as it may be behind.

**Cost.** As with expired records, such a mend waits for every voter, and the damaged records are not shown meanwhile.

**Test.** `FinishedJobsTest.aTableIsMendedThoughItsPeersHaveShedAChildsRecords`, which counted 5 records as dropped before.
