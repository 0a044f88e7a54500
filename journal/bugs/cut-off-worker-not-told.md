# A worker that could reach no node never told its handler that the lease was lost

**Found by** an independent, model-run test of the clients. With a lease of 3 s and the network down, the handler had not been told after 25 s, and ran on beside the next attempt.

**Cause.** Only a `stale` answer set the signal.

**Fix.** Each client keeps the time at which its last confirmed renewal ends, counted from when it was sent, and signals then. It goes on renewing, as the lease may yet hold.
Python and Node.js also asked to renew a lease of over 12 hours by its whole length, which nodes refuse. They now ask for at most 12 hours, as Java does.

**Cost.** An outage longer than the lease makes handlers that watch the signal [give their jobs back](giving-up-completes-job.md).

**Tests.** `ConformanceFaultsTest.aHandlerIsToldThatItsLeaseHasRunOutThoughNoNodeAnswers`; `SubscriptionTest.aLeaseIsLostOnceItsLastConfirmedRenewalHasRunOut`.
