# A paused type's job shows as leased after its lease has ended

Fixed. **Found by** the [reference model](../reference-model.md), at seed 232737112604 of 889dcb7c.

**Cause.** A lease that outlived its dispatcher was ended only when a read of its lane came to it, or a limit watched it. The pause was the first suspect, but a lane that nobody pulls is still peeked at.
A peek stops at the first free job, so any older job that waited hid the lease.

**Fix.** The relay already notes the leases that no dispatcher has, in `LeftLeases`. It now gives their ends to `Expiry`. Giving every lease a time in `Deadlines` was not built, as healthy leases would then cost reads too.

**What it left.** [Leases beyond the budget](spilled-leases-past-budget-never-end.md) of `LeftLeases`.

**Test.** `ScriptsTest` plays `rigs/model/scripts/paused-orphan-lease-never-ends.txt`.
