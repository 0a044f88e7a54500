# A lower priority's first turn came after more higher jobs than promised

**Found by** a model-run check of `docs/jobs.md` with one poller.

**How it showed.** The first normal job started after 11 to 15 high ones, and the first low one after 21 or more others. The promise is 10 and 20.

**Cause.** A start counted against a lower priority only if the dispatcher held one of its jobs. The first pull of the high ones was answered first, so its jobs started uncounted.

**Fix.** Jobs that are known to wait in the log count as passed over too.

**Left.** High jobs wait up to 100 ms for a lower one whose turn has come while it is still being read, [since they are streamed](../young-jobs.md#what-the-stream-broke). After that it starts when it arrives, as a longer wait would tie their pace to the lower one's pulls.

**Test.** `TurnsTest.aLowerPriorityIsPassedNoMoreOftenThanPromised`, which failed before.

`TurnsTest.alsoWhileItIsSlowToRead` shows what is left, and is expected to fail. With each read put off by 200 ms at both ends, 32 high jobs start before the first normal one.
An earlier try missed it. In six simulated runs with the normal jobs on disks that take 100 ms, and polls for 1 to 50 jobs, none was passed more than 10 times.
