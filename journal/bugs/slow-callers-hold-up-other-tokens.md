# One token's slow senders or readers held up the others

**Found by** a model-run reading of three earlier fixes (K38): of [large frames](trickler-holds-large-frames.md), [HTTP bodies](slow-producer-stops-http.md) and [replies](slow-readers-refuse-other-pollers.md). It was shown in unit tests, and not on real processes.

**Cause.** Each kind of memory went to whoever came first, so one caller's slow connections could hold it all. Over HTTP that took a temporary file that was full or unwritable.

**Fix.** Each has one `SpareTurn`, which only a caller that holds none of that memory gets. A caller is a token, or with no tokens a host. A queue could not be used, as it is not known until the request is whole.

**Rejected.** A share for each token: one frame can be most of a small node's budget. Closing slow senders: they would evict each other, and none would finish.

**Cost.** One more frame, one more reply, and one more body of each kind in memory.

**More turns.** A second slow token could hold the one spare turn, and with no file a body of over 3 MiB waited for another such body. There is now a turn for each 256 MB of heap, from 2 to 64, and for such bodies one for each 400 MB, up to 4.

**What is left.** Bounded memory allows only so many turns, so more slow tokens than that still hold up large requests. With under 400 MB of heap and no temporary file, one token's huge body still holds up another's.

**Tests.** `ReadGateTest.oneTokensSlowFramesLeaveAnotherItsTurns`; `HttpServerTest.withNoTemporaryFileTheyHoldUpNoOtherTokensRequest` and `withNoTemporaryFileItGetsNoOtherTokenRefused`.
`ReadGateTest.soDoTwoTokens` and `HttpServerTest.norOneOfOverThreeMebibytes` have the further turns. `ReadGateTest.soDoMoreTokensThanThereAreSpareTurns` is expected to fail.

**The second of those hung now and then.** CI showed it. Its set-up waited for the first body to count 3.5 MiB. But a body's array grows to twice what has arrived, and counts no further past 3 MiB, so the last figure depends on the sizes of the socket's reads. Of 16 sizes of the first piece, two ended below 3.5 MiB. It now waits until that body holds the turn to run, which is what the second body waits for. That came with all 16. Its assertion is unchanged.
