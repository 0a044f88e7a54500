# A broken worker's failures pass for an overload

**Open.** **Found by** [the closing checks](../closing-checks.md). 18101d19 had the symptom, and we took it for fixed when six runs passed.

**How it shows.** One worker of nine throws on every job. On a busy machine the other eight did 18,411, 5,151 and 18,237 of a possible 19,200 jobs in 30 s. Four of 24 shorter runs were slow too, and those whose statistics were read had the cause `backed_off`. On quiet cores three of three passed.

In the dispatcher's test rig it depends on how long a failure takes. These are shares of the best rate over 30 s, and three seeds agree.

| A job takes | Failures take 30 ms | 60 ms | 100 ms | 500 ms |
|---|---|---|---|---|
| 200 ms | Over 85% | 16% | 16% | Over 85% |
| 1 s | Over 85% | 16% | 25% | 17% |
| 3 s | Over 85% | 21% | 15% | 28% |

**Cause.** A type that has completed nothing has no habit, so any run of over 50 ms is late, and a late failure counts as a timeout. The broken worker's 16 slots come back first, and 16 timeouts end a `Round`. `ConcurrencySearch` then declares an overload. A trace on real nodes shows the limit go to 72, 36 and 18, and it took 13 s to lift.
Why some runs stay there is not traced. The suspect is that the broken worker's short runs count as throughput.

**A wrong guess.** We first blamed healthy workers that warm up, as a lower limit would get the credit. No run of that in the rig stayed slow.

**Tried, not kept.** An overload should make every worker's calls time out, so both tries ignored a lone worker's failures as load.

| Ignored | Result |
|---|---|
| Each failure of a type that no other worker has failed in 30 s | Two runs of `IsolationTest` used 56 and 63% of a collapsing downstream, and need 80. With 300 types, a type's first failure is most of the evidence |
| Only repeats of such failures, in a pool of several takers ([patch](../lone-failures-draft.patch)) | It mends this bug, except for pollers. All the dispatcher's tests passed, as did 15 seeds of each of six collapses. But on real nodes a collapsing downstream got **3 to 6 useful calls a second**, against 348 to 362 without it |

In that last run the eight workers shared one client. They are eight takers but one `Worker`, so every timeout looked like a lone one. No test of the dispatcher noticed, so that fleet needs one.
The next try should count the pool's `Worker`s. Even then, one ordinary failure elsewhere would switch the rule off for 30 s.

**Test.** `BrokenWorkerTest.norDoesOneThatTakesATenthOfASecondToFail`, which is expected to fail.
