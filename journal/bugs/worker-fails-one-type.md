# A worker that fails only one of its types keeps getting that type

**Open.** **Found by** the slot controller's author, and shown in the dispatcher's model.

**How it shows.** One worker of ten fails every job of one type, and completes the rest. It goes on getting its tenth of that type: 196 failed attempts in 10,000 jobs. It is not listed as faulty. The retries mostly go to other workers.

**Cause.** `WorkerHealth` keeps one streak for a worker, and any good job ends it. Pollers are not judged at all, since one connection or address may carry many.

**Considered, not built.** Letting only a job of the failed type end the streak. The worker would then get one job at a time of every type, and healthy jobs would wait beside its idle slots.
The remedy must be by type, but the controller chooses a type for a pool's slot, not for a worker's. It would need to take such a worker out of its pool.

**Test.** `BlindSpotsTest.aWorkerThatFailsOneOfItsTypesIsSparedThatType`, which is expected to fail.
