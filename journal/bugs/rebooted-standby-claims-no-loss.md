# A rebooted standby said that a forced promotion had lost nothing

**Found by** an independent, model-run test of the standby's time, on real nodes. b3f61d606 caused it, and it was never released.

**How it showed.** A standby whose clock was two minutes behind rebooted while its primary was lost. Its forced promotion lacked 200 jobs, and said that nothing was lost.

**Cause.** After the reboot its time was the last that it had stored, which lay before its snapshot. The lag came out negative and was shown as 0, which is also what means no loss.

**Fix.** Only a closed primary's last snapshots give a lag of 0. In this case the lag is still too small, but the printed time up to which jobs are kept is right.

**Test.** `StandbyTimeTest.aForcedPromotionClaimsNoLossThoughTheStandbysTimeHasGoneBack`. It was not run without the fix.
