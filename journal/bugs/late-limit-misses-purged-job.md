# A concurrency that was set after a purge missed a job that still ran

Open, at cluster format 4 only. **Found by** the simulator's `MODEL_ALLOWS`, in `HeldFormatTest`. To replay it, check out 19a5727e and run `rigs/simulator/run 4000000000028 --trace`. Since e66d270d that seed draws other scripts and passes, which fixed nothing.

**How it shows.** Two jobs were purged 3 and 125 ms into leases of 8 s. Their type got a concurrency of 1 some 400 ms later, and after 1.5 s more the same dispatcher started another job. [Limits](../../docs/limits.md#what-a-limit-counts) promises that a purged job keeps its slot. A cancellation does the same. Nodes were being paused at the time, but no fault is needed.

**Cause.** A lease with no limit is recorded only after a second, so the shard did not know these. Their removal is `Ending(null)`. Format 5 stores that, and the relay asks the dispatcher for the lease. Format 4 cannot store it: `Transitions.leave` finishes the job, and `FormatFourSlots.keep` has no lease to list. The relay then sends `dropped`, and `Leases.drop` stops counting the run. So neither the shard nor the dispatcher counts it for a later limit.

This is what the [second fix of an earlier bug](purge-then-concurrency-frees-slots.md) mended for format 5. Release 0.2.0 states it as a limit, and [Upgrades](../../docs/upgrades.md#until-format-5) lists it. The model holds format 4 to the whole promise, so other held or raised seeds may meet it too.

**Considered, not built.** Neither is small, and both serve only until the raise.

| Option | Against it |
|---|---|
| The dispatcher goes on counting what is in `Dropped` | The slot is lost with the dispatcher, and a run that ends at its shard would hold it until the lease ends |
| The shard learns the lease after the job has gone, and lists it in the fence | Nothing stored says that an answer is awaited, so a new leader would count without it. It needs a second path through the relay |

The [fix for forgotten types](evicted-type-frees-shared-slots.md) does not help.

**Tests.** `FormatFourSlotTest.aJobThatIsPurgedInItsFirstSecondKeepsItsSlot` and `soDoesOneThatIsCancelled` are expected to fail. The same purge passes there at format 5, and at format 4 once the lease is on record.
