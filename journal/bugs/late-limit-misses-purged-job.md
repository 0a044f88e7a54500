# A concurrency that was set after a purge missed a job that still ran

At cluster format 4 only. **Found by** the simulator's `MODEL_ALLOWS`, in `HeldFormatTest`. To replay it, check out 19a5727e and run `rigs/simulator/run 4000000000028 --trace`. Since e66d270d that seed draws other scripts and passes, which fixed nothing.

**How it shows.** Two jobs were purged 3 and 125 ms into leases of 8 s. Their type got a concurrency of 1 some 400 ms later, and after 1.5 s more the same dispatcher started another job. [Limits](../../docs/using/limits.md#what-a-limit-counts) promises that a purged job keeps its slot. A cancellation does the same. Nodes were being paused at the time, but no fault is needed.

**Cause.** A lease with no limit is recorded only after a second, so the shard did not know these. Their removal is `Ending(null)`. Format 5 stores that, and the relay asks the dispatcher for the lease. Format 4 cannot store it: `Transitions.leave` finishes the job, and `FormatFourSlots.keep` has no lease to list. The relay then sends `dropped`, and `Leases.drop` stops counting the run. So neither the shard nor the dispatcher counts it for a later limit.

This is what the [second fix of an earlier bug](purge-then-concurrency-frees-slots.md) mended for format 5.

**Fix.** The relay keeps the job in flight after it has left the store, and asks the dispatcher as at format 5. The lease that comes back is listed in the fence, and only then is the job dropped. No message or stored field is new.

We had thought that this could not outlast a leader, as nothing stored says that an answer is awaited. But the dispatcher's opening says so: at format 4 a new leader asks about every job that is held and not stored.
That errs on the safe side for a job that its worker completed straight at the old leader. Its slot then counts until its lease ends.

The other option, that the dispatcher goes on counting what it dropped, loses the slot with the dispatcher.

**What format 4 still cannot do** is in [Upgrades](../../docs/operating/upgrades.md#until-format-5). Nor does the new leader ask if the format rises during that very election.

**Tests.** In `FormatFourSlotTest`, the purge and the cancellation in a job's first second failed before. `soDoesOneWhoseLeaderDiesBeforeItsDispatcherAnswers` fails without the change to the opening.
