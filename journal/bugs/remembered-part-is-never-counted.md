# After a promotion or a restore, a remembered part could not be counted

**Found by** an independent record of clients on real nodes. One node of a standby with one copy was away for 26 s while batches got their parts slowly, and the primary was then lost.

**How it showed.** The producer sent the work of the lag again, as the manual says. Some parts were `duplicate`, yet their final jobs went on awaiting them. A restore did the same to 36 of 200 batches whose parts were saved and completed during the backup. Both need `remember_ms` on the parts.

**Cause.** An end is kept for a standby or a backup only if its part was saved before, since a later part can be sent again. But the part's shard was copied later than the final job's, and so brought the remembered ID, which turned that resend away.

**Fix.** The duplicate of a part that is remembered as completed adds a debt, so its batch counts it. A backup does not say how a remembered job ended, so it leaves out the IDs of parts that completed while it ran.
An SQS move counts as a death, but its stand-in said that it had completed. It no longer does, and nor does a salvaged one, which cannot tell the two apart.

That has a price. A part that completed during the backup runs again if it is sent again, and makes its follow-ups anew, as three did in one run. The manual allows that, but the ID could stay wherever the backup has the part's debt.

Keeping the end of every remembered part was turned down, as an outage of the standby would then fill the primary's disk.

**What that left.** A part that died within the lag while its letter held its ID, one whose remembered ID came by a merge, and one that was sent again while the disk was full.
A promoted cluster's final jobs now make a [roll call](../roll-calls.md), which needs no resend and no room. The duplicate of any part that has ended prompts another, which goes by the `Lineage` of a merged ID.

A backup has since become [one of a cut](../backup-at-a-cut.md), which keeps those IDs and no longer has that price.

**Tests.** The three of `StandbyTest` that begin `aRememberedPart`.
