# `mirror status` named no cause for a shard with no leader

**Found by** an independent, model-run test of the standby, on real nodes.

**How it showed.**

- Two of three disks were emptied, once at the primary and twice at the standby. `mirror status` showed a lag of 18 to 42 s, named no trouble and exited 0, though shards awaited `accept-risk`.
- A standby of one copy lost its log, and the loss was accepted. The status said "promote it, or found a new standby", but a standby with no whole copy cannot be promoted.
- After the primary had accepted a loss, `mirror promote` said "without the primary", and advised closing the one that it had just closed.

**Cause.** A shard's trouble was its last failed pull. A standby's shard with no leader makes none, and a pull at a primary with no leader has not yet failed. The other two messages each served more cases than they fitted.

**Fix.** These are troubles now: a group of the standby with no leader, a pull that is unanswered for 10 s, a split with no place, a primary that is closed for another standby or has a later format, and any lag over 30 s. The last covers whatever has no name. The two messages say only what is so.

**Tests.** `PromotionTest.shardsWithNoLeaderAreATrouble` and `lastPagesAreAwaitedHoweverLateTheyCome`.

**Cost.** The status exits 1 for the moment of an election.
