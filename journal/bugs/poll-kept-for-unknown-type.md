# After a failover, a lone poller's poll was kept for a type that did not exist

**Found by** the model, at seed 77870012535.

**How it showed.** A poller held one job from before a failover, and one from after it. Its next poll was refused a due job.

**Cause.** Two of its polls had overlapped, so the pool seemed to have two slots. Adopted jobs stand for one more type, which the last dispatcher may have known, and a slow type leaves a slot for each idle type.

**Fix.** That unknown type gets no poll of its own where the pollers are too few to have a reserve.

**Wrong guesses** were the rule for K79, which needs seven adopted jobs, and the keeping of unused pools.

**Cost.** With under eight pollers, a hung type can take the last one after a failover, before a healthy type has shown up.

**Test.** The model's script `lone-poller-with-two-polls-after-failover.txt`.
