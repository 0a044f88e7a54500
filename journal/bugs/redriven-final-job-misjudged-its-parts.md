# A redriven final job forgot a new death, or died of an old one

**Found by** an independent, model-run test of batches and chains on real nodes.

**How it showed.** With the manual's two redrives, a part that died again between them was forgotten, and the final job awaited it for seven days with `dead: 0`. The end of a backup told an old death again, which killed a redriven final job. The same two commands left a nested batch's dead part dead.

**Cause.** A redrive began a new round, which dropped every failure so far, and a death was dated by when it was told. `--batch` selected only direct parts.

**Fix.** Failures stay counted, and are dated by their own records in a [roll call](../roll-calls.md). A job that dies of them keeps the latest one's time, and only a later one kills it again. `dead redrive --batch` finds inner batches by listing.

**Test.** `RollCallTest.aPartDiesAgainBeforeItsFinalJobIsRedriven`, `anOldDeathThatIsToldAgainSparesARedrivenFinalJob`, and `EverydayUseTest.aRedriveOfABatchReachesThePartsOfItsInnerBatches`.

**Cost.** A redriven final job can show a full count while it is `awaiting`. `dead redrive --batch` first lists the batch's unfinished and dead parts.
