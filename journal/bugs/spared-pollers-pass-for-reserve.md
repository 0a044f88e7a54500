# Broken pollers' idle slots pass for the reserve

**Open.** **Found by** an independent, model-run test of the scheduling fixes.

**How it shows.** Two of 16 pollers fail every job at once, and a type turns slow. It takes all the sound ones, and the healthy type's jobs fail at the other two. On 0.3.0 they took 22 s at the median.

It is no worse than in 0.3.0. On one real node, in one run each, so many of 200 healthy jobs completed within 4 s:

| | 0.3.0 | 0.4.0 |
|---|---|---|
| The slow jobs trickle in | 14 | 13 |
| 100 come at once | 1 | 1 |
| Either way, with no poller broken | 200 | 200 |

**Cause.** `PoolSlots.free` counts every waiting poll, and a broken poller is always waiting.

**Tried, not kept.** Named pollers were judged again, with [the shorter rests](bad-batch-idles-sound-worker.md#java-workers), and the polls of failing ones were left out of the free slots. That spared a poller the type that it fails. But the test below still completed none of its 200 healthy jobs, which was not traced.
A bad batch also idled a sound poller again: 2 of 40 jobs started. A rest ends with a single job, and such a poller asks for no more until that is done.

**Test.** `FailedTypesTest.aSlowTypeLeavesAReserveBesideThePollersThatFailTheOthers`, which is expected to fail.
