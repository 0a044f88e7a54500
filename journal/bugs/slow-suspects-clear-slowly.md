# Slow crash suspects clear slowly on a lone worker

**Open** (K96). **Found by** [the simulator](../simulator.md#still-open), at seed 50423168.

**How it shows.** In the dispatcher's rig, 64 harmless suspects of 3 s each are 12 s of work for 16 slots. After 24 s, 54 are done.

**Cause.** Suspects run singly until they have run for five seconds, and then in groups that grow with each completion. Every step takes a whole run time.

**Tried, not kept.** With half of that time, 57 are done. Larger first groups would let a culprit take more innocent jobs with it.

**Test.** `BlindSpotsTest.harmlessSlowSuspectsTakeNoMoreThanTwiceAsLongOnALoneWorker`, which is expected to fail.
