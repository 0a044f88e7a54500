# One batch of bad jobs left a sound worker idle

**Found by** an independent, model-run test of the scheduling fixes. No release has it, but for [the last part](#open-as-in-030).

**How it showed.** Eight jobs with bad input failed at one of two pollers. Later 90 good jobs came for 100 idle slots. That poller got two a second, and the last waited 20 s.

**Cause.** af8ee046 [spared a worker the type that it kept failing](worker-fails-one-type.md). It took the failures of one poll for independent, and only a completion ended the verdict.

**Fix.** That change is undone for pollers.

**Not taken.** Counting a batch as one failure only makes the wrong verdict rarer. Sparing a worker only while another type can use its slot was written but not tested: a broken poller would still use up the attempts of a lone backlog.

**Cost.** K82 is open again for pollers, and K81 loses its gain for named ones.

**Test.** `FailedTypesTest.badJobsThatFallToASoundPollerLeaveNoneOfItsSlotsIdle`.

## Java workers

**Found by** reading that fix, and then shown on real nodes. Twelve bad jobs failed at a worker of 100 slots, which then completed jobs of another type. Ten seconds later 40 good jobs of 5 s came. Five had started after 2 s, and on 0.3.0 all 40.

**Cause.** Every start renewed the rest, for a quarter of the time since the streak began. So a verdict grew harsher with no new failure, and lasted until a job ended.

**Fix.** In `TypeStreak` only a failure earns a rest. The first is 50 ms, and it doubles only when a job that started since it last grew fails too. The job that ends a rest holds the others back for one more, and no longer. One batch so costs a tenth of a second.

**Cost, and what was not taken.** These are the attempts that one worker of four used up in 20 s, in the dispatcher's rig on one seed. It failed a type with a backlog, and completed a trickle of another.

| Slots, and time to fail | Before | **The fix** | No single job after a rest | No sparing, as in 0.3.0 |
|---|---|---|---|---|
| 4, 1 ms | 115 | 115 | 141 | 4,417 |
| 4, 20 ms | 181 | 181 | 193 | 888 |
| 4, 1 s | 16 | 30 | 38 | 44 |
| 64, 1 ms | 517 | 517 | 1,523 | 1,642 |
| 64, 20 ms | 150 | 150 | 1,288 | 661 |
| 64, 1 s, and both types have a backlog | 53 | 280 | 355 | 657 |
| 64, 20 ms, likewise | 11,331 | 11,331 | 11,331 | 11,331 |

So a worker that is slow to fail is spared later. Why sparing does nothing in the last row was not traced.
With no sparing, three cases of `BrokenWorkerTest.norDoesOneThatIsSlowToFail` fail too. The same verdict keeps a broken worker's failures from counting as load.

**Test.** `FailedTypesTest.norThoseOfASubscribedWorkerThatCompletesAnotherType`. Without the fix 2 and 3 of its 40 jobs start in time.

## Open, as in 0.3.0

If the worker has completed nothing since the batch, the older rule holds it faulty, and it gets one job at a time until it completes one on time. On real nodes 2 of the 40 jobs started, as on 0.3.0. That is the documented rule, and no change to it was tried.
`FailedTypesTest.norThoseOfOneThatHasHadNoJobSince` is expected to fail.
