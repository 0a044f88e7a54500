# After a lost index, the ticks of the outage were skipped

**Closed** by [salvaging one copy like three](../one-copy-like-three.md). The last job that any shard logged now dates the outage, and its ticks become salvaged dead letters. A log with no job at all remains a limit, of which `accept-risk` warns. The rest of this page is from before that.

**Found by** reading the salvage code, and then shown in the simulated world.

**How it showed.** An only copy worked off a backlog, went down over a tick, and lost its index. That tick made neither a job nor a dead letter.

**Cause.** The log had only outcomes. With no tick and no job in it, [nothing said which ticks had been made](ticks-after-salvage.md), so the shard began at the node's start.

**Fix.** While there are schedules, an entry repeats the range with its last ticks, at most once a second. No entry is written just for that, and 0.3.0 can read it.

**Not taken.** The time of the last outcome would skip the ticks that a shard at its quota still owes. That of the newest spilled job could make letters of months of ticks that had run.

**What stays.** A log with none of the shard's entries, as other shards have filled it, or one of 0.3.0 with none of its jobs.
The first is shown in the simulated world, on eight seeds of eight: other shards took 3.6 MB of jobs, and the tick left neither a job nor a letter. The second was only read in the code.

**Tests.** `DamagedIndexTest.aTickOfTheOutageIsMadeThoughTheLogHasNeitherATickNorAJob`, which failed before.
`evenIfOtherShardsHaveFilledThatLog` is expected to fail. `soIsOneOfAShardThatSharesItsLog` is the same with jobs for every shard, and passes.
