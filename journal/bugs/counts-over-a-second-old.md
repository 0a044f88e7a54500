# Counts by type could be just over a second old

Fixed. **Found by** the [reference model](../reference-model.md), at seeds 294019566405 and 294019609887 of 0a8de011.

**How it shows.** A spilled job was completed or purged, and statistics still counted it as unfinished 1,001 ms later. The manual allows a second.

**Cause.** Counts by type follow checkpoints. A leader starts one each second, so a change that just misses one is counted after a second, plus a tick, plus the time that the next takes to write.

**Fix.** The shard knows how old its counts are. A reader that finds them over a second old waits for a checkpoint, which by then is due or running anyway. This also covers [a new leader](stale-counts-after-handover.md), whose own rule is gone.

**Rejected.** Checkpoints every 0.8 s would cost a quarter more of them at all times, and a slow disk would still break the promise.

**What it leaves.** The wait ends after a second, as statistics must answer when a disk hangs. Later readers then do not wait until a checkpoint succeeds.

**Test.** `ScriptsTest` plays `rigs/model/scripts/counts-over-a-second-old*.txt`.
