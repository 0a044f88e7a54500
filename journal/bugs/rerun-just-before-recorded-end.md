# A job ran again some milliseconds before the end of its recorded lease

**Found by** `chaos --seed=81107 --faults=deposed,lost-majority --duration=60s` on six busy cores. `leases-survive` broke 12 times in 1,631 cases. In the two that were read, the job ran again 25 and 34 ms before the end that a look-up had shown.

**Cause.** A dispatcher sends its shard a lease's remaining time, so the recorded end is later than its own by the time that the message took. The shard accepts the dispatcher's word of an expiry up to 250 ms early, and a job that was spared its attempt was then due at once. The holder had all the time that it had asked for. But the manual promises that no job runs while its recorded lease has time left.

**Weighed.** Without the 250 ms, about half of all expiries would be refused, and the shard would end those leases without knowing whether to charge them.

**Fix.** The expiry is accepted as before, and the job is due no sooner than the recorded end.

**Test.** `LifecycleTest.aLostJobIsNotDueBeforeItsRecordedLeaseEnds`.
