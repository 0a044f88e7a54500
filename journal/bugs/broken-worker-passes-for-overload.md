# A broken worker's failures pass for an overload

**Mostly fixed.** **Found by** [the closing checks](../closing-checks.md). 18101d19 had the symptom, and we took it for fixed when six runs passed.

**How it shows.** One worker of nine throws on every job. On a busy machine the other eight did 18,411, 5,151 and 18,237 of a possible 19,200 jobs in 30 s. Four of 24 shorter runs were slow too, and those whose statistics were read had the cause `backed_off`. On quiet cores three of three passed.

In the dispatcher's test rig it depends on how long a failure takes. These are shares of the best rate over 30 s, and three seeds agree.

| A job takes | Failures take 30 ms | 60 ms | 100 ms | 500 ms |
|---|---|---|---|---|
| 200 ms | Over 85% | 16% | 16% | Over 85% |
| 1 s | Over 85% | 16% | 25% | 17% |
| 3 s | Over 85% | 21% | 15% | 28% |

**Cause.** A type that has completed nothing has no habit, so any run of over 50 ms is late, and a late failure counts as a timeout. The broken worker's 16 slots come back first, and 16 timeouts end a `Round`. `ConcurrencySearch` then declares an overload. A trace on real nodes shows the limit go to 72, 36 and 18, and it took 13 s to lift.
It stays low because a new round may again begin with the broken worker's 16 failures, so the limit is halved as often as it has climbed back.

**A wrong guess.** We first blamed healthy workers that warm up, as a lower limit would get the credit. No run of that in the rig stayed slow.

**Tried, not kept.** An overload should make every worker's calls time out, so both tries ignored a lone worker's failures as load.

| Ignored | Result |
|---|---|
| Each failure of a type that no other worker has failed in 30 s | Two runs of `IsolationTest` used 56 and 63% of a collapsing downstream, and need 80. With 300 types, a type's first failure is most of the evidence |
| Only repeats of such failures, in a pool of several takers ([patch](../lone-failures-draft.patch)) | It mends this bug, except for pollers. All the dispatcher's tests passed, as did 15 seeds of each of six collapses. But on real nodes a collapsing downstream got **3 to 6 useful calls a second**, against 348 to 362 without it |

In that last run the eight workers shared one client. They are eight takers but one `Worker`, so every timeout looked like a lone one. No test of the dispatcher noticed, and `CollapseTest` now has a fleet of one.

## The fix

1. A failure is not counted as load if its subscription or poll has under half of the jobs in question, and had most of the pool's other failures while that job ran. It takes two counters and no span of time.
2. Before a type has a habit, a failure within 50 ms is no timeout. One of 1 ms used to be.

These are the worst shares of the best rate, in percent, over jobs of 0.2, 1 and 3 s and failures of 30, 60, 100, 500 and 2,000 ms, with an old backlog. Each run had one seed. In a noisy fleet run times vary, and healthy workers fail one job in 50.

| Rule | One of 9 | Noisy | Pollers | 50 types | One of 3 | Noisy | Pollers | 50 types | One of 2 |
|---|---|---|---|---|---|---|---|---|---|
| None | 15 | 26 | 19 | 18 | 20 | 17 | 15 | 20 | 8 |
| Timeouts must take a quarter of a round's slot time ([patch](../timeouts-by-slot-time.patch)) | 95 | 98 | 60 | | 22 | 59 | 15 | | |
| Or half, and the round waits to see | 98 | 98 | 84 | | 97 | 98 | 57 | | |
| Ignore a worker with under half of the jobs, if it is faulty or no other failed during the run | 98 | 56 | 19 | | 97 | 70 | 15 | | |
| Step 1, with the failure itself as evidence | 98 | 97 | 84 | 46 | 97 | 95 | 75 | 20 | 40 |
| Step 1 | 98 | 60 | 23 | 40 | 97 | 97 | 18 | 20 | 23 |
| **Steps 1 and 2** | 98 | 60 | 23 | 69 | 97 | 97 | 18 | 20 | 23 |

Added to step 1, step 2 lifts 50 types with failures of 30 ms from between 13 and 96% to at least 96%. Of the fix's 75 runs with nine workers, 69 reach 85%.

**Why not slot time.** It needs no notion of workers, but it finds a real overload later. With timeouts of 200 ms, a collapsing downstream gave 68% of its best in its second half minute (45% by the rule of half), against 92%. The fix is within a point of no rule in all 32 such collapses, of four fleets, four timeouts, and cold and warm types, on four seeds each.

**Why one failure is no evidence.** That rule scores better above, but it also ignores every stray failure in a healthy fleet. We saw that when seed 3 of `takeover-paused`, which has no broken worker, used 86% of its downstream, not 92, and so failed. On 40 fresh seeds both passed 35, so that may be chance. But with a second failure required, 55 scenarios on 3 fresh seeds and the six collapses on 10 pass the same 221 of 225 runs as with no rule. One printed figure differs: a run that missed with 80% now misses with 78%.

On a real node of a busy machine, eight healthy workers did so many of a possible 19,200 jobs:

| Rule | Failures take 100 ms | Failures are immediate | Useful calls a second in a collapse, of 400 |
|---|---|---|---|
| None | 6,586, 17,727 and 6,654 | As above | 348 to 362 |
| Step 1 | 17,483 to 18,324 | 17,778, 17,554 and **10,401** | 361 |
| Steps 1 and 2 | 17,822 to 17,986 | 18,052 to 18,278, in six tries | 345 |

With step 1 alone, two of 15 shorter tries stayed slow too. None was caught in a trace. Step 2 would explain them, but six good tries do not prove that: six had passed before any fix.

## Small fleets (K81)

That rule was off while the broken worker held half of the jobs, as in a fleet of two. The healthy one then did 700 of a possible 2,400 jobs.
A worker that has had all of the failures during a run may now hold up to two thirds of the jobs. The healthy one then does over 85%.

Pollers of jobs of a second or more were also slowed in some runs, which was not traced.

**Tests.** `BrokenWorkerTest` and `CollapseTest`.

## Open: failures before any completion (K81)

For a while named pollers were [spared the types that they fail](worker-fails-one-type.md), and their failures did not count as load. That was undone, and its gain with it. Of 45 runs with one broken poller of 2, 3 or 9, as in the table above, 33 reached 85%, against 24 before. Two runs with two pollers lost 8 and 19 points, and no other lost over 3.

A worker is blamed only once a peer has completed a job. With jobs of seconds, the limit has been halved several times by then, and the worst run is still at 11%. With 50 types, one subscribed worker of two leaves the other as little as 20%.
Ignoring every failure of a faulty worker improved none of those 45 runs with 50 types.

`BrokenWorkerTest.norDoesOneOfTwoThatIsSlowToFailManyTypes` is expected to fail.
