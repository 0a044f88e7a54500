# One slow HTTP producer stopped every other enqueue at its node

**Found by** an independent, model-run test of the connectors. While a valid batch came in at 100 KB a second, another producer's one job waited 44 s.

**Cause.** A half-read body was charged four times its length, and for all that its JSON might become. So under 1 MB filled the budget, and took the only overdraft. Nobody else could then read a byte.

**Fix.** Memory that is held at a sender's pace is now apart from memory that is held at the node's.

- A body that takes several reads is charged for its bytes alone, as they arrive. One that comes in a single read needs no such room, as the connection holds that read anyway.
- What a request becomes is reserved once it is whole, from a second budget that no sender can hold.
- The request that overdraws a budget no longer counts against the others.

Closing slow senders while others wait, as the native port does, was rejected: ten slow producers would evict each other, and none would ever finish.

**What is left.** Several slow senders with valid tokens, which between them hold a sixteenth of the heap, still delay other bodies of more than one read.

**Cost.** Enqueues may take up to twice the memory that they did. The other kinds' budgets were halved to pay for part of it.

**Tests.** `HttpServerTest.aSenderThatStallsInALargeBodyHoldsUpNoOther` and `manySuchSendersHoldUpNoSmallRequest`. `manySendersThatStallHoldUpNoLargeRequest` is expected to fail.
