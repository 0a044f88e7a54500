# A cancelled payload started after a later request had been answered

**Found by** an independent, model-run test of dispatch.

**How it showed.** A job waited at a dispatcher that was cut off. A cancellation committed, and waited for that dispatcher. A repeat of it got 404 at once, or a `run_again` of the ID was `saved`, and a poll after that got the old payload.

**Cause.** Only the request that removed or replaced a job waited for the dispatchers. A client's cancellation begins with a look-up, and ends there if that finds nothing.

**Fix.** A look-up that finds no unfinished job waits too, and so does every `run_again`.
So does a failure or a snooze after a write-off, as a completion did: the lost dispatcher could start the job once it was confirmed as dead or put off.

**Cost.** While a dispatcher is being lost, those answers take up to about two seconds. A failure that is reported at the shard meanwhile may first be `unknown`. Otherwise they wait only for drops that are on their way.

**Test.** `RemovedJobTest.norOnceALaterRequestHasFoundItGone` and `norOnceTheStandbysRunHasPutItOff`. Every case failed before.
