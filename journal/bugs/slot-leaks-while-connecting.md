# A slot was lost if its job ended while the subscription was connecting

**Found by** a model's reading of the Java client, and then shown on its fake cluster.

**How it showed.** A worker came back to a dispatcher that was slow to accept the connection. A job of that dispatcher ended meanwhile, and the dispatcher never heard of it.

**Cause.** The subscription, which was already queued, named the lease as busy. The outcome went only to the shard, as the dispatcher was silent and not yet connected. Only a report frees the slot of a lease that the dispatcher no longer has.

**Fix.** An outcome also goes to a dispatcher at which the worker has a subscription, connected or not.

**Test.** `SubscriptionTest.aJobThatEndsWhileASubscriptionIsConnectingFreesItsSlotThere`.
