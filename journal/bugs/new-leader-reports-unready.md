# A returning node got its second lead a second late

**Found by** `DeputyTest`, seed 2, once other changes had shifted its timing.

**How it showed.** A zone returned, and one shard went home after 7.4 s where 7 are allowed.

**Cause.** A node sends a heartbeat as soon as it leads a shard, and in that moment it can be unready. Nothing told of its readiness before the next heartbeat, and it gets no further lead meanwhile.

**Wrong guess.** That a seat's hand-over occupied the node. The map showed none.

**Fix.** A leader that has reported itself unready reports again once it is ready.

**Test.** `DeputyTest.aLostZonesShardsAreSharedEvenlyLongBeforeTheMapChanges`, unchanged.
