# After a restart, a lone poller got no job of a type until its long jobs ended

**Found by** an independent, model-run test of the scheduling fixes. No release has it.

**How it showed.** A poller held eight long jobs of a type, and asked for one job at a time. After a restart of 3 s it got none of that type's next 30.

**Cause.** cc19780a [kept the last poller](restart-gives-reserve-to-hung-type.md) from a type with seven adopted jobs and a backlog of two seconds. The outage made that backlog, and the rule allowed no try that could have cleared the type.

**Fix.** The rule is gone. Allowing one try would defeat it, as that try takes the last poller.

**Cost.** All of K79 is open again.

**Test.** `MovedHangTest.aLonePollerGetsTheJobsThatAnOutageDelayedThoughTheirTypeHasLongOnes`.
