# An issuer that had been overtaken let 208 jobs start in a second, at a rate of 200

**Found by** seed 6 of `LimitFailoverTest.noPartitionLetsAWideQueuePassItsLimit`, when [one more change of the map](sqs-drained-queue-vanishes.md) shifted its timing.

**Cause.** In a partition an issuer was overtaken, and then took its queue back. It dropped its buckets, and with them its count of the starts that it had handed out. A dispatcher then got an answer 800 ms late, and used 8 of its starts.

**Fix.** The issuer empties its buckets, and keeps that count.

**Not checked.** A different issuer has no such count, and only waits 200 ms. From reading the code, a late answer of its predecessor could do the same.
