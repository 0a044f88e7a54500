# Two collapsing downstreams share one limit

**Open.** **Found by** the slot controller's author, and shown in the dispatcher's model.

**How it shows.** Two databases do best with 10 and with 40 calls at once. Alone, the smaller gets 90% of its best. Together they get 25% and 96%.

**Cause.** One `ConcurrencySearch` sets the limit for all of a pool's sluggish types, and they divide it equally.

**Considered, not built.** A search for each type. Types that share a downstream would then each gain by sending more, at the others' cost, and a rare type has too few jobs to measure. The types must first be grouped by downstream, which the queue does not know.
Until then a `concurrency` on each type, or a shared limit for each downstream, does it.

**Test.** `BlindSpotsTest.twoCollapsingDownstreamsEachGetMostOfTheirBest`, which is expected to fail.
