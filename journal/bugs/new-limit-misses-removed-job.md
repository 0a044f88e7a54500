# A new concurrency can miss a removed job that still runs

**Found by** the reference model, twice in some 70,000 fresh scripts. At 5700c669 `rigs/model/run --seed N --count 1` replays them. They have different causes, and both are open. The limit is passed until the missed run ends.

## The limit is lifted and set again at once

Seed 507482884772. A limit was cleared, a job started and was cancelled, and the limit was set again, all within 35 ms.

**Cause.** An issuer looks at the map only when a dispatcher asks. If it has missed a version, [it counts again](concurrency-set-again-forgets-leases.md), but only if nobody has asked for 400 ms (`Census.isOutdated`). Here it kept its old count. The dispatcher had dropped the cancelled job, so nobody counted it.

**Tried.** Without the condition of 400 ms, the seed and the test both pass. But then any two quick changes of the map make every busy limited queue wait for a count, and we have not measured that. A narrower fix would compare the limited types at each change of the map.

**Test.** `ChangedLimitTest.soDoesOneThatIsSetAgainAtOnce` is expected to fail. The one before it lifts the limit for half a second, and passes.

## A lost lease ends the job in its next run's first second

Seed 507482918733. A dispatcher crashed before it had recorded a lease, and the job started again. In that run's first second the first worker moved the job, and then the limit was set. A completion does the same.

**Cause.** Neither lease is on record, and both are of attempt 1. So `Lifecycle.finish` takes the first for the open one, and leaves no `Ending` for the second. We first suspected the script's spill and split, but neither is needed.

**Not tried.** The shard could ask the dispatcher whenever a worker finishes a dispatched job by an unrecorded lease. Every such call would then cost more messages and another record.

**Test.** `ChangedLimitTest.itDoesSoInThatRunsFirstSecondToo` is expected to fail. The one before it waits until the second lease is on record, and passes.
