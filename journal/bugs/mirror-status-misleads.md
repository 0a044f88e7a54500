# `mirror status` names no cause for a shard with no leader

**Open. Found by** an independent tester on real nodes. The lag was right each time, and nothing was lost unsaid.

**How it shows.**

- Two of three disks were emptied, once at the primary and twice at the standby. `mirror status` showed a lag of 18 to 22 s, named no trouble and exited 0, though shards awaited `accept-risk`.
- A standby of one copy lost its log, and the loss was accepted. The status said "promote it, or found a new standby", but a standby with no whole copy cannot be promoted.
- After the primary had accepted a loss, `mirror promote` closed it, but got none of its later jobs. It gave the right time, yet said "without the primary", and advised closing that.

**Cause.** A shard's trouble is its last failed pull. A standby's shard with no leader makes none, and a pull at a primary with no leader has not yet failed. The other two messages each serve more cases than they fit.

**Test.** None.
