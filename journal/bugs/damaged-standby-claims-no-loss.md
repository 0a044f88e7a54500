# A standby never fetched a damaged job again, and said that nothing was lost

**Found by** an independent, model-run test of the standby, on real nodes.

**How it showed.** 64 KB of a spill file were overwritten at a standby of one copy, and its scrub noticed. `mirror status` exited 0, and the promotion said that nothing was lost. 14 jobs never ran, though the primary had them whole.

**Cause.** Repair asks only a shard's voters, and a standby's cursor never goes back.

**Fix.** A pull lists the leader's damaged records, and the page brings them again. Followers get them from the leader. Until none is left that is a trouble, and the shard has no last snapshot.

**Test.** `PromotionTest.aStandbyFetchesItsDamagedJobsAgain`.

**Cost.** A job that is damaged in both clusters keeps a promotion from ending unforced, until it is deleted at the primary. Damage that no read or scrub has met by the promotion is like any of a cluster's own.
