# A job that was often edited never ran at a bulk handler

**Found by** an independent, model-run test of the clients, before the change that caused it was released.

**How it showed.** A bulk handler had a wait of 2 s, and a job got `run_again` twice a second for 25 s. It ran 0 times in all five workers, against 12 with 0.5.0.

**Cause.** The [fix for a replaced payload's start](bulk-call-starts-replaced-payload.md) made the job's check stale. The worker gave it back and leased it again, its wait began anew, and the next edit made it stale again.

**Fix.** That fix is undone in the shard and the dispatcher. Letting such a job skip its wait was not tried: it needs a change in five workers, and would leave the [other bug of that fix](stale-check-is-not-final.md).

**Test.** `ConformanceBulkTest.aJobThatIsEditedMoreOftenThanItsWaitStillRuns`.

**Cost.** A bulk call can again start a replaced payload, as in 0.5.0.
