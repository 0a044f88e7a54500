# One slow HTTP producer stopped every other enqueue at its node

**Found by** an independent, model-run test of the connectors. While a valid batch came in at 100 KB a second, another producer's one job waited 44 s.

**Cause.** A half-read body was charged four times its length, and for all that its JSON might become. So under 1 MB filled the budget, and took the only overdraft. Nobody else could then read a byte.

**Fix.** Memory that is held at a sender's pace is now apart from memory that is held at the node's.

- A body that takes several reads is charged for its bytes alone, as they arrive. One that comes in a single read needs no such room, as the connection holds that read anyway.
- What a request becomes is reserved once it is whole, from a second budget that no sender can hold.
- The request that overdraws a budget no longer counts against the others.

Closing slow senders while others wait, as the native port does, was rejected: ten slow producers would evict each other, and none would ever finish.

**Cost.** Enqueues may take up to twice the memory that they did. The other kinds' budgets were halved to pay for part of it.

**Tests.** `HttpServerTest.aSenderThatStallsInALargeBodyHoldsUpNoOther` and `manySuchSendersHoldUpNoSmallRequest`.

## What that left

**Found by** a second independent, model-run test, of the clients and connectors. Beside 64 busy producers, one that sent 4 MB at 100 KB a second stopped them all for 12 to 27 s.

**Cause.** The busy ones' half-read bodies filled the budget, so that only its one overdraft let any of them finish. The slow sender's buffer then doubled, it was given the overdraft, and it kept that to its end.
Several slow senders could also fill the budget by themselves.

**Fix.** No sharing of memory can help once slow bodies together exceed it, short of refusing some. So a body that has taken its sender 100 ms, in memory that others wait for, moves to a temporary file.
It takes memory again once it is whole, and so at the node's pace. A sender that has shown no token gets no file.

Reserving a body's declared length at its start was rejected, as a few senders could then hold all the memory with one read each. So was the data directory, as the files would take the room that the quota promises to jobs.

**Cost.** Up to 256 MiB and one body in the JVM's temporary directory, which is memory where that is a tmpfs. The gateway's event loops write the files, and wait if that disk stalls. Each slow sender can hold up others once, for 0.1 to 0.2 s.
Past 256 MiB, or with no writable temporary directory, slow senders hold up large bodies as before. A file that cannot be written further ends its request with 503.

**Tests.** `HttpServerTest.manySendersThatStallHoldUpNoLargeRequest`, `slowBodiesThatTogetherExceedTheBudgetArriveWholeInAnyOrder` and `slowSendersThatHangUpGiveBackTheirFiles`.
