# A second standby said that nothing was lost

**Found by** an independent, model-run test of the standby, on real nodes.

**How it showed.** One of two standbys was promoted, and went on working. The other showed "0ms behind" and no trouble. Promoted in turn, it said "nothing was lost", and lacked all 20 later jobs.

**Cause.** Any snapshot of a closed primary counted as the last, whoever had closed it.

**Fix.** A standby compares the successor in `Replaced` with itself. Another's is a trouble, so only `--force` promotes it. A snapshot counts as the last only where control has ended a promotion that closed the primary itself.

**Test.** `PromotionTest.aSecondStandbyKnowsThatTheFirstHasTakenOver`.

**Cost.** A primary that was closed with `mirror close` counts as another's too, as that command is for one that has been replaced.
