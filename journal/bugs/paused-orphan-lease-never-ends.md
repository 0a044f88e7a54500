# A paused type's job shows as leased after its lease has ended

**Open.** **Found by** the [reference model](../reference-model.md), at seed 232737112604 of 889dcb7c.

**Cause,** from reading. A lease that outlives its dispatcher is ended only when its type is pulled, or a limit watches it. Nothing pulls a paused type.

**Not tried.** Such leases could get a time in `Deadlines`.

**Test.** `ScriptsTest.aLeaseThatOutlivesItsDispatcherEndsThoughItsTypeIsPaused`, which is expected to fail.
