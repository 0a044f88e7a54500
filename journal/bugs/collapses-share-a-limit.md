# Two collapsing downstreams share one limit

**Open.** **Found by** the slot controller's author, and shown in the dispatcher's model.

**How it shows.** Two databases do best with 10 and with 40 calls at once. Alone, the smaller gets 90% of its best. Together they get 25% and 96%.

**Cause.** One `ConcurrencySearch` sets the limit for all of a pool's sluggish types, and they divide it equally.

**Considered, not built.** A search for each type. Types that share a downstream would then each gain by sending more, at the others' cost, and a rare type has too few jobs to measure. The types must first be grouped by downstream, which the queue does not know.
Until then a `concurrency` on each type, or a shared limit for each downstream, does it.

**Tried, not kept (K84).** Each sluggish type's weight was divided by the square of how much it had slowed. The two then got 68% and 87%, where the test wants 70, and the six collapse scenarios passed the same 35 of 36 runs.
But a downstream that adds the same delay to all calls slows its quick types most, so by reasoning they would lose their fair share.

**Test.** `BlindSpotsTest.twoCollapsingDownstreamsEachGetMostOfTheirBest`, which is expected to fail.
