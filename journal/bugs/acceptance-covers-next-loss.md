# One `accept-risk` also covered the next loss

**Found by** a model-run review of [the acceptance](../one-acceptance.md).

**How it showed.** A replica was cut off just after the operator's word. The other two went on, saved entries, and lost their disks within a minute. The first passed its acceptance to them, and the shard went on without those entries. Nobody was asked.

**Cause.** An acceptance named the silent nodes, but not the disks that the operator had judged.

**Fix.** It ends when a node that was there for it, or has been heard since, starts a new [run](../fencing-by-run.md). A node that was silent may still start empty, as that is the same loss.

**Not chosen.** Ending it at a later epoch. The replica that keeps it too long is the one that never hears of that epoch's leader.

**Cost.** If a node restarts between the command and the shard's election, the command must be given again.

**Test.** `LostMajorityTest.howeverSoonTheNextLossComes`, which lost entries in all 8 seeds without the fix.
