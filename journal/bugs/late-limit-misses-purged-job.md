# A concurrency that was set after a purge missed a job that still ran

Open. **Found by** the simulator's `MODEL_ALLOWS`, in `HeldFormatTest`. To replay it, check out 19a5727e and run `rigs/simulator/run 4000000000028 --trace`. Since e66d270d that seed draws other scripts and passes, which fixed nothing.

**How it shows.** A job was purged 3 ms into a lease of 8 s. Its type got a concurrency of 1 some 400 ms later, and after 1.5 s more the same dispatcher started another job. [Limits](../../docs/limits.md#what-a-limit-counts) promises that the purged job keeps its slot. Nodes were being paused at the time.

**Cause.** Not known. The shard sent `dropped` for the lease, and the dispatcher later asked for permits with `held=0`. `Intake.drop` is the place to start. The [fix for forgotten types](evicted-type-frees-shared-slots.md) does not help.

**Test.** None yet.
