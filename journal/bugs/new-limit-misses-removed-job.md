# A new concurrency can miss a removed job that still runs

**Found by** the reference model, twice in some 70,000 fresh scripts. At 5700c669 `rigs/model/run --seed N --count 1` replays them. They have different causes, and both are fixed (K8, K9). The limit was passed until the missed run ended.

## The limit is lifted and set again at once

Seed 507482884772. A limit was cleared, a job started and was cancelled, and the limit was set again, all within 35 ms.

**Cause.** An issuer looked at the map only when a dispatcher asked. If it had missed a version, [it counted again](concurrency-set-again-forgets-leases.md), but only if nobody had asked for 400 ms (`Census.isOutdated`). Here it kept its old count. The dispatcher had dropped the cancelled job, so nobody counted it.

**Fix.** The issuer compares the limited types at each map that its node gets, and counts again whenever its node has skipped one. The 400 ms are gone.
Only dropping them also passed, but any two changes between two requests would then have voided a busy queue's permits.

**Test.** `ChangedLimitTest.soDoesOneThatIsSetAgainAtOnce`.

## A lost lease ends the job in its next run's first second

Seed 507482918733. A dispatcher crashed before it had recorded a lease, and the job started again. In that run's first second the first worker moved the job, and then the limit was set. A completion does the same.

**Cause.** Neither lease is on record, and both are of attempt 1. So `Lifecycle.finish` takes the first for the open one, and leaves no `Ending` for the second. We first suspected the script's spill and split, but neither is needed.

**Fix.** When a worker finishes a dispatched job at the shard by an unrecorded lease, the shard leaves an `Ending` and so asks the dispatcher. It also notes the finished lease in `RecentOutcomes`, and drops the `Ending` if the dispatcher names that very lease.

**Cost,** not measured. Such a call takes one more record and one more exchange with the dispatcher. Completions that go through the dispatcher are unchanged.

**Tests.** `ChangedLimitTest.itDoesSoInThatRunsFirstSecondToo`, and the one after it. `LifecycleTest.theUsualCompletionAlwaysHasTheSameDecision` had required the bug's decision of workers too. It now covers only dispatchers, the sole callers of `tryComplete`.
