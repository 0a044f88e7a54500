# After `accept-risk`, a parent could call off a child that had taken over

**Found by** an independent, model-run reading of [the calling off of splits](split-child-lost-blocks-removal.md). A test on simulated nodes showed the call-off. It was not run on real ones.

**Cause.** A parent that still has its whole range took that as proof that the child had never served. But an accepted loss can undo the handover before the map lists the child. The child would then be deleted, with the jobs that it had saved.

**Fix.** A shard that has had an accepted loss calls off no split. It cannot tell which splits began before the loss, since its map may be as old as its log.

**Cost.** If such a shard's child loses most of its nodes, it waits for them or for `accept-risk`.

**Test.** `LostDisksTest.aParentThatHasForgottenItsSplitCallsOffNoChildThatHasTakenOver`.
