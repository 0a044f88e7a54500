# A repeated completion was confirmed before its job was dropped

**Found by** an independent, model-run test of leases.

**How it showed.** A late completion waits until dispatchers have dropped the job. A repeat of it was confirmed at once, and a dispatcher that was cut off could then hand the job out.

**Cause.** The repeat found no job, and only a job that was there made the answer wait. Nor did the completion of a lease that had never been recorded, though after its dispatcher's loss the job may wait at another.

**Fix.** Every completion that a worker takes to the shard waits for the drops, unless the log shows that very lease.

**Cost.** When a dispatcher is lost, the completions of its last second's leases are confirmed up to 700 ms after it has been written off. Their slots are free meanwhile.

**Test.** `RemovedJobTest.norOnceARepeatIsConfirmed` and `norOnceAnUnrecordedLeaseOfALostDispatcherIsConfirmedAsComplete`.
