# A due retry waited behind a delayed job that the breaker held

**Found by** the slot controller's author, who noted it in [slot-controller](../slot-controller.md). It was never shown until now, as the model's fake shard did not have it.

**How it showed.** A type was failing, and 300 of its delayed jobs fell due. None of 20 retries that fell due four seconds later ran on time.

**Cause.** Delayed jobs and retries stood in one list by due time, and a pull for retries stopped at the first delayed job.

**Fix.** In memory they are two lists. In the index they are still one, and a second cursor runs ahead for the retries, so it passes each held job once.

**Cost.** About 100 bytes a lane.

**Test.** `HeldDelaysTest`, with the jobs in memory and spilled.
