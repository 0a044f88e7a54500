# A planned promotion closed a healthy primary, and then gave up on it

**Found by** an independent, model-run test of the standby, on real nodes.

**How it showed.** `mirror promote --yes` exited 0 with "Promoted without the primary", though that answered throughout. Only the closed primary had the missing jobs.

| The standby | Missing |
|---|---|
| Was making up 100 MB over 50 Mbit/s | 13,185 and 13,437 of 20,000 |
| Was full | 1,205 and 1,150 of 2,500 |
| Had stopped following, as the primary had accepted a loss | All 300 later jobs |

**Cause.** The command forced by default, and looked at no trouble. Control closed the primary first, and wrote `PROMOTED` without knowing what the shards had. Each shard then took 4 s without a whole page, or a lack of room, for a lost primary.

**Fix.** Control closes the primary only when every shard keeps up, and ends the promotion only when each has its last snapshot. Shards have no timer. Only `--force` goes on without the primary. [The design](../promotion.md) has the options.

**Tests.** `PromotionTest.lastPagesAreAwaitedHoweverLateTheyCome`, `aFullStandbyLeavesThePrimaryOpenUntilAllFits` and `onlyForceGoesOnAfterThePrimaryHasAcceptedALoss`, and `MirrorCommandTest` for the refusal.

**Cost.** A runbook for a lost region needs `--force`. A planned promotion waits for a heartbeat from each shard's leader, which is up to a second more.
