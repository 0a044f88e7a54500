# After a restart, a hung type takes the reserved slots

**Open.**

**Found by** an independent, model-run test that recorded workers' shares.

**How it shows.** A hung type holds 30 of a worker's 32 slots. After a rolling restart it holds all, and healthy types stop until its jobs end.

**Cause.** The new dispatcher knows the running jobs only as strays, with no type or age. The hung type is untried there and seems alone, so `Headroom` keeps nothing free.

**Considered, not built.** Keeping the reserve from old backlogs while strays fill a pool. A healthy type whose jobs waited through the failover looks the same, and would be shut out for good. The worker has to name each running job's type and age when it subscribes, and the slot controller has to count them as runs.

**Test.** `MovedHangTest`, which is expected to fail.
