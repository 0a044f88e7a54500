# An HTTP request that is delayed on its way looks like a new one

**Open.** It is what the fix of [abandoned purges](bug-abandoned-purge-deletes-later-jobs.md) leaves, and was found by reading that.

**How it shows.** A proxy or the network holds a request. Its caller gives up, repeats it with success, and saves jobs. The first copy then arrives, with no hang-up right behind it, and removes them.
A cancel, an edit, an extension or a `run_again` with no `Tidewater-Sender` can undo later ones likewise.

**Why no node can fix it.** Take two histories. In one the caller sends a purge, gives up, purges again and saves a job, and then the first copy arrives. In the other it purges, saves a job, and purges again on purpose.
The nodes get the same bytes at the same times in both. The job must stay in the first and go in the second, so any rule is wrong in one.
Only the caller can tell them apart. A bulk operation's `to_ms` or `keys` do that, and so do an SDK's headers on `PurgeQueue` and `DeleteQueue`.

**Narrower cases,** which more mechanism could close:

- Behind a proxy that keeps its connection open, a caller gives up during a stall of under 1.5 s, or while the gateway is still trying.
- A bulk step reaches its shard within its second, but after the caller has hung up, repeated it and saved a job. Below cluster format 4 there is no such deadline.
- An extension, or a `run_again` with no sender, is held between the gateway and another node. It has no deadline.

**Test.** `AbandonedRequestsTest.aCopyThatWasDelayedWithNoSignOfThatRemovesNoLaterJob` is expected to fail. The narrower cases have none.
