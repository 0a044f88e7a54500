# A closed primary renewed leases, while the standby ran the same jobs

**Found by** an independent, model-run test of the standby, on real nodes.

**How it showed.** A worker renewed ten ordered jobs across a planned promotion, and was told `ok` for 30 s. The standby started them again, and then the next job of each key.

**Cause.** [The fix for outcomes](closed-primary-confirms-outcomes.md) left extensions out. They come through the dispatcher, and were logged after the last snapshot.

**Fix.** `Settlement` confirms no outcome of any kind at a closed primary. The worker then asks the shard, and gets `replaced`.

**Test.** `PromotionTest.aClosedPrimaryExtendsNoLease`. `PromotionAudit` also no longer excuses an end that was confirmed after the last snapshot of a planned promotion.

**Cost.** A promotion that is given up can cost running jobs their leases.
