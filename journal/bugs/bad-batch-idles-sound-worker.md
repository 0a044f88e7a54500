# One batch of bad jobs left a sound worker idle

**Found by** an independent, model-run test of the scheduling fixes. No release has it.

**How it showed.** Eight jobs with bad input failed at one of two pollers. Later 90 good jobs came for 100 idle slots. That poller got two a second, and the last waited 20 s.

**Cause.** af8ee046 [spared a worker the type that it kept failing](worker-fails-one-type.md). It took the failures of one poll for independent, and only a completion ended the verdict.

**Fix.** That change is undone for pollers.

**Not taken.** Counting a batch as one failure only makes the wrong verdict rarer. Sparing a worker only while another type can use its slot was written but not tested: a broken poller would still use up the attempts of a lone backlog.

**Cost.** K82 is open again for pollers, and K81 loses its gain for named ones.

**Open, by reading.** A subscribed worker can be misjudged in the same way, by this rule and by the older one for faulty workers. Undoing the change for them too failed three cases of `BrokenWorkerTest.norDoesOneThatIsSlowToFail`, which were not traced. There is no test for it.

**Test.** `FailedTypesTest.badJobsThatFallToASoundPollerLeaveNoneOfItsSlotsIdle`.
