# An issuer that had been overtaken let 208 jobs start in a second, at a rate of 200

**Found by** seed 6 of `LimitFailoverTest.noPartitionLetsAWideQueuePassItsLimit`, when [one more change of the map](sqs-drained-queue-vanishes.md) shifted its timing.

**Cause.** In a partition an issuer was overtaken, and then took its queue back. It dropped its buckets, and with them its count of the starts that it had handed out. A dispatcher then got an answer 800 ms late, and used 8 of its starts.

**Fix.** The issuer empties its buckets, and keeps that count.

## After a change of issuer (K15)

Found by reading. A different issuer has no such count, and only waited 200 ms. But a dispatcher may use its predecessor's answer for a second. In a test of two issuers, a second could have 2 starts at a rate of 1, and 4 at a rate of 3.

**Fix.** Once its request is 200 ms old, a dispatcher uses only a few of its starts: one, and its part of a 40th of the rate. For two seconds the new issuer leaves room for those in its window.

**Tried.** Leaving room for all that dispatchers can hold, a fifth of the rate, needs no change to them. But only 149 jobs of 200 then started in the second after a failover, where `LimitFailoverTest` requires over 180.

**Cost.** At a rate of 1, the first job after a failover waits for two seconds instead of 1.2. By calculation, where the issuer's answers always take 250 ms, a high rate's backlog drains at a tenth of it instead of two fifths.

**Test.** `IssuerChangeTest`.
