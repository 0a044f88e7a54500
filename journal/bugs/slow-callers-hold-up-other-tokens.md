# One token's slow senders or readers held up the others

**Found by** a model-run reading of three earlier fixes (K38): of [large frames](trickler-holds-large-frames.md), [HTTP bodies](slow-producer-stops-http.md) and [replies](slow-readers-refuse-other-pollers.md). It was shown in unit tests, and not on real processes.

**Cause.** Each kind of memory went to whoever came first, so one caller's slow connections could hold it all. Over HTTP that took a temporary file that was full or unwritable.

**Fix.** Each has one `SpareTurn`, which only a caller that holds none of that memory gets. A caller is a token, or with no tokens a host. A queue could not be used, as it is not known until the request is whole.

**Rejected.** A share for each token: one frame can be most of a small node's budget. Closing slow senders: they would evict each other, and none would finish.

**Cost.** One more frame, one more reply, and one more body of each kind in memory.

**More turns.** A second slow token could hold the one spare turn, and with no file a body of over 3 MiB waited for another such body. There is now a turn for each 256 MB of heap, from 2 to 64, and for such bodies one for each 400 MB, up to 4.

**Turns for every token.** Bounded memory allows only so many turns, so more slow tokens than that still held up large requests. Past the turns in memory, each token now has one in the temporary file, which no other can take.

- A native frame is read into the file, and takes memory only for the moment in which it is decoded. If a write fails, the frame has lost nothing and waits for memory.
- An HTTP body goes to the file at once when every spare turn is taken. Bodies and replies may each pass the file's 256 MiB by one for each token.
- Reading turned up a hole that one token could use: on the native port, two connections that read slowly held a small node's eight turns for look-ups, cancels and listings. Those replies are already encoded when they prove slow, so they have spare turns and no file (`LargeReplies`).
  A holder that leaves its reply unread for 100 ms while another token waits is closed. Its token then gets no spare turn for a minute, so slow ones do not evict each other for ever. Each slow token can thus cost the others 100 ms of one turn a minute.

The file can now pass its limit by 36 MiB a token.

Only the native frames were tried on a real process, once: a node of 480 MB with no tokens, where 60 loopback hosts each sent a frame of 4 MB at 260 KB a second. Three `tidewater enqueue`s of 1 MB then took 1.05 to 1.17 s, as one did alone, and the file went with the senders.
On 0.4.0 the first had no answer within its 12 s, and the next two, as the slow senders were ending, took under a second.

**What is left.** Where the temporary directory is full or cannot be written, more slow tokens than turns still hold up large requests. With under 400 MB of heap as well, one token's huge body holds up another's.
Closing slow senders would end that, but honest ones would then fail for lack of memory in an overload, which an enqueue must never do. The data directory's room is promised to jobs.

Two more are suspected, by reading. Slow readers hold the budget of clients that a node carries to another member (`ClientProxy`). And an unread HTTP reply to a change holds its size of the memory for that kind of request (`ReplyWriter`).

**Tests.** `ReadGateTest.oneTokensSlowFramesLeaveAnotherItsTurns`; `HttpServerTest.withNoTemporaryFileTheyHoldUpNoOtherTokensRequest` and `withNoTemporaryFileItGetsNoOtherTokenRefused`.
`ReadGateTest.soDoTwoTokens` and `HttpServerTest.norOneOfOverThreeMebibytes` have the further turns. `ReadGateTest.soDoMoreTokensThanThereAreSpareTurns`, `HttpServerTest.norWithTheFileFullAndEverySpareTurnTakenByOtherTokens` and `norDoAnyNumberOfTokensThatFillTheFileToo`, and `ClientLinkTest.slowReadersOfManyTokensKeepNoOtherFromALargeReply` have any number.
`ReadGateTest.withNoTemporaryFileSlowTokensHoldUpNoOtherEither` is expected to fail.

**The second of those hung now and then.** CI showed it. Its set-up waited for the first body to count 3.5 MiB. But a body's array grows to twice what has arrived, and counts no further past 3 MiB, so the last figure depends on the sizes of the socket's reads. Of 16 sizes of the first piece, two ended below 3.5 MiB. It now waits until that body holds the turn to run, which is what the second body waits for. That came with all 16. Its assertion is unchanged.
