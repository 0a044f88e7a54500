# A leader stopped on an exception, in a type with tenants

**Found by** the simulator, in 2 of the first 300 fresh seeds with tenants.

**How it showed.** A `NullPointerException` in `Turns`: it was the turn of a job that the store no longer had in memory.

**Cause.** `ResidentTurns` keeps a retry, or a delayed or expiring job, in one set until it is due, and then in another. A rescan adds every resident job again, which put a due one in both. Taking it removed only one of the two.

**Fix.** Adding a job that is among the due does nothing.

**Test.** `ResidentTurnsTest`.
