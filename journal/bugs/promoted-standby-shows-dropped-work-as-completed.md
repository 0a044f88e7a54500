# After a forced promotion, jobs whose follow-ups were dropped are shown as completed

**Open.** **Found by** an independent, model-run test of the standby, on real nodes.

**How it shows.** While the link is cut, 100 jobs complete with a follow-up each, under `keep_finished_ms`. The primary is lost while the standby catches up. At the promoted cluster all 100 look-ups say `completed`, and no follow-up exists, in two runs of two. Whoever chooses by look-ups what to send again skips them all.

**Cause.** `PageReader.Draft.load` adds records of finished jobs to every page, also to one that reaches no snapshot. `StandbyShard.log` commits them at once, and `StandbyShard.open` removes only the tentative jobs.

**Not tried.** Keeping those records tentative too, until their snapshot is whole.

**Test.** `ForcedPromotionGapsTest.soItHasThoughTheStandbyWasCatchingUp`, expected to fail. The test above it passes, as its standby catches up first.
