# One shard's long lease made limited jobs wait for another shard

**Found by** the design of [the reviews of horizons](horizon-outlasts-its-lease.md).

**How it showed.** A limited job had a lease of 12 hours. Another shard lost its majority, and the job completed. No limited job of the queue started.

**Cause.** A horizon did not say whose lease had raised it, and a review that could lower it needs every shard.

**Fix.** From cluster format 4, a horizon that is over 45 s ahead is logged with the hashes of the shard that asked for it. It is waited for only if that shard is silent.

**Cost.** Each such shard needs raises of its own. So only four have one at a time, and the long leases of further shards raise the common horizon as before.

**Test.** Both cases of `SilentShardLimitTest.norDoesOneThatEndsWhileAnotherShardIsSilent` failed before. `norWhereEachShardHasAHorizonOfItsOwn` guards the limit.
