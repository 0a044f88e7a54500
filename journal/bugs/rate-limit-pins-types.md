# Types with low rates filled the dispatcher, and other queues stopped

**Found by** an independent, model-run test of limits with a type for each tenant.

**How it showed.** Of 40,000 types with one start in ten minutes, 25,736 ran. Then no new type of any queue did.

**Cause.** A type could not be evicted until its rate's interval had passed, and a used-up shared rate pinned all its members.

**Fix.** A start pins a type for a second at most, and only if it is its limit's last member. After that the issuer's bucket keeps the rate. An unlimited type may also push out any type that waits for a limit.

**Wrong guess.** That unpinning was enough. Under a shared rate the waiting types then replaced each other without end, and were always too young to evict.

**Cost.** Pinned types were what bounded the issuer's buckets, so it now has a bound of its own: 100,000 slow rates at a time. Past it, a further slow type's first job waits. From cluster format 4 the shards keep those starts, under the same bound. That part stays open, with a test that is expected to fail. An evicted type may start one job early after the issuer's failover, as the manual allows.

**Test.** `SlowRatesTest`, whose `firstJobsRunAmongMoreTypesThanAnIssuerKeepsTrackOf` is expected to fail.

No fix for that bound (K94) has been built. The issuer's buckets and the shards' last starts are both in memory, and would have to move to the index.
