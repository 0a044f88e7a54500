# Founding anew started the old shards' jobs

**Found by** an independent, model-run test of the founding after a lost map, on real nodes.

**How it showed.** Workers kept polling a paused queue. After `accept-risk 0` its jobs started, though all were to be salvaged letters.

**Cause.** As in [the crash](fresh-start-crashes-on-ended-parts.md), the old shards served until the new ones had formed, by a map with no policies. [The first work](lost-map-strands-jobs.md) had suspected this, and dropped its guard as its test did not show it.

**Fix.** The same: such a shard's leader does not begin to serve.

**Test.** `FreshStartTest.theOldShardsDoNothingWhileTheNewOnesAreAwaited`.
