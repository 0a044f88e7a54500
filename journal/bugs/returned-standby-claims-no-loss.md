# A standby that returned to an opened primary said that nothing was lost

**Found by** an independent, model-run test of the standby, on real nodes.

**How it showed.** The standby was killed as its promotion ended. The primary was opened by hand, and saved 500 jobs. The standby came back, and said "nothing was lost. The old primary is closed".

**Cause.** How a promotion had ended was stored once, and never checked.

**Fix.** Each new control leader of a promoted cluster reads the old primary's map once. If that is open, the promotion counts as forced from then on, and the status says to close the primary. One that returns before its promotion has ended gives it up.

**Tests.** `PromotionTest.aStandbyThatReturnsToAnOpenedPrimaryDoesNotSayThatNothingWasLost` and `anOperatorWhoOpensThePrimaryEndsThePromotion`.

**Cost.** A promoted cluster dials its old primary's addresses once for each term of its control group. Both clusters still serve until the operator closes one, as after a forced promotion.
