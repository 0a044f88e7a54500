# A lease that a check had called `stale` was then extended

**Found by** an independent, model-run test of the clients, before the change that caused it was released.

**How it showed.** A leased job got a new payload. An `extend` with `precedes_start` was `stale`, and the same lease's next `extend`, `fail` or `release` was `ok`.

**Cause.** The [fix for a replaced payload's start](bulk-call-starts-replaced-payload.md) answered `stale` and kept the lease, against the promise that `stale` is final.

**Fix.** That fix is undone. Ending the lease was rejected, as a late copy of a check would then let the new payload run beside the old one.

**Test.** `ReplacedBeforeStartTest.aCheckAndTheNextRenewalAgreeOnWhetherTheLeaseIsStale`.

**Cost.** A bulk call can again start a replaced payload, as in 0.5.0.
