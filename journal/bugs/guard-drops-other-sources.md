# With tokens, a dispatcher did not hear that a worker has other sources

**Found by** reading `Guard`, while a field was being added to `Subscribe`. No release had the bug.

**Cause.** The guard rebuilt each subscription to unseal its leases, with a constructor that leaves `hasOtherSources` out. So a crash could be charged to the one job that the dispatcher knew of.

**Fix.** `Subscribe.withBusy` copies every other component.

**Test.** `GuardTest.aSubscriptionKeepsAllThatItSaysOfItsWorker`.
