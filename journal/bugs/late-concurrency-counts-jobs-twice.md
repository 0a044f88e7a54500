# A concurrency that was set later counted running jobs twice

**Found by** an independent, model-run test of the clients.

**How it showed.** Ten jobs ran, and a `concurrency` of 15 was set. No more started until some of the ten had ended.

**Cause.** The issuer took the recorded leases off the limit, and their dispatcher took them off its share as well. A dispatcher stops counting a lease when its epoch ends, but these had begun with no epoch.

**Fix.** Once such a lease is recorded, its dispatcher asks for a new count, and stops counting the lease when a count that began later is complete (`EarlierLeases`).
To stop at once would let the limit be passed, since no count has a lease that was still unrecorded when it began.

**Cost.** The queue's limited jobs wait for further counts in the second after such a change.

**Test.** `LateLimitTest.thoseThatADispatcherHoldsCountOnce`. Its recorded leases failed before. Its younger ones guard against passing the limit.
