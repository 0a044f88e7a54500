# After an accepted loss, a handover let finished jobs run again

**Closed** by [salvaging one copy like three](../one-copy-like-three.md). The task is now logged in the shard's range, and any leader completes it. The rest of this page is from before that.

**Found by** an independent, model-run review of [an earlier fix](log-damage-undoes-completions.md), and then shown in the simulated world.

**Cause.** The survivor gave the lead to the preferred node while the old files were still being read. A replica that was filled from pages does not know where the old history ended, so it asked nobody.

**Fix.** Until the removals end, the survivor hands over only if it stops, is being removed, or has a damaged, slow or full disk (`StateMachine.needsTheLead`).

**Left.** Those handovers, and a crash, still abandon the rest. A successor would need the end of the old history to be stored.

**Test.** `LostFinishesTest.theSurvivorKeepsTheLeadUntilItHasRemovedThemAll`, which failed before. `theNextLeaderRemovesWhatTheSurvivorHadLeft` is expected to fail.
