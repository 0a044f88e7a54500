# A worker that fails only one of its types keeps getting that type

**Open.** **Found by** the slot controller's author, and shown in the dispatcher's model.

**How it shows.** One worker of ten fails every job of one type, and completes the rest. It goes on getting its tenth of that type: 196 failed attempts in 10,000 jobs. It is not listed as faulty. The retries mostly go to other workers.

**Cause.** `WorkerHealth` keeps one streak for a worker, and any good job ends it. Pollers are not judged at all, since one connection or address may carry many.

**Considered, not built.** Letting only a job of the failed type end the streak. The worker would then get one job at a time of every type, and healthy jobs would wait beside its idle slots.
The remedy must be by type, but the controller chooses a type for a pool's slot, not for a worker's. It would need to take such a worker out of its pool.

**A worker that fails everything** does not slow the healthy ones, [unless it takes over 50 ms to fail, and the fleet is small or the jobs are long](broken-worker-passes-for-overload.md). Six runs on real nodes gave 95% of their best, and `BrokenWorkerTest` holds it for short and long jobs, pollers, and new and old backlogs.
Its failures do open the type's breaker, but each healthy completion closes that just as it frees a slot. It still costs attempts until it is found: 80 to 1,900 with jobs of 200 ms, and 4,000 to 27,000 with jobs of 3 s. A broken poller is never found.

**Test.** `BlindSpotsTest.aWorkerThatFailsOneOfItsTypesIsSparedThatType`, which is expected to fail.
