# A worker that failed only one of its types kept getting that type

**Found by** the slot controller's author, and shown in the dispatcher's model (K82).

**How it showed.** One worker of ten failed every job of one type, and completed the rest. It went on getting its tenth of that type: 196 failed attempts in 10,000 jobs.

**Cause.** `WorkerHealth` kept one streak for a worker, and any good job ended it. Pollers were not judged at all, since one connection may carry many.

**Fix.** `FailedTypes` keeps the same streak for each pair of a worker and a type. The controller still chooses the type, and the job goes to the first free worker that is not resting from it.
If there is none, other types get those slots. A type that has had no start for half a second takes one anyway, so a wrong verdict cannot keep a lone job past its second.

**Not taken.** Letting only a job of the failed type end the streak. The worker would then get one job at a time of every type.

**A wrong guess** was that such a worker would have to leave its pool.

**Cost.** A look-up for each finished job, which was not timed, and up to 1,024 small records outside the dispatcher's count of its memory. Such a worker is not listed as faulty.

**A worker that fails everything** does not slow the healthy ones, [unless it takes over 50 ms to fail, and the fleet is small or the jobs are long](broken-worker-passes-for-overload.md). Six runs on real nodes gave 95% of their best, and `BrokenWorkerTest` holds it for short and long jobs, pollers, and new and old backlogs.
Its failures do open the type's breaker, but each healthy completion closes that just as it frees a slot. It still costs attempts until it is found: 80 to 1,900 with jobs of 200 ms, and 4,000 to 27,000 with jobs of 3 s.

**Tests.** `BlindSpotsTest.aWorkerThatFailsOneOfItsTypesIsSparedThatType`, and `FailedTypesTest`. Its backlog cost 1,405 attempts without the fix, and now under 100.

**Open for pollers.** Sparing them too was undone, as [a bad batch](bad-batch-idles-sound-worker.md) or [one blip](downstream-blip-idles-sound-pollers.md) left sound ones idle. `FailedTypesTest.soDoesAPoller` is expected to fail.
