# A PHP client's late copy ran again, after later jobs of its order key

**Found by** an independent, model-run test of the clients.

**How it showed.** A node was frozen, and a call ended as `Unknown`. The job was enqueued again, and then a second of its key. The node woke and saved its copy, which ran last.

**Cause.** Shards keep a record of each saved job of a short-lived sender, and no floor. A later call has a new serial, so nothing barred the try that was given up.

**Fix.** The client remembers the jobs that it gave up (`GivenUp`). A later call with the same ID or order key sends them first, under their old serials. They are then on record, and a late copy has no effect. Their caller was told that they may be saved, and only their order was wrong.

Two other ways were weighed on paper:

- A client in doubt stops being short-lived, and shards check a short-lived job against its sender's floor. That needs a new field from gateway to shard, so it would not work until an upgrade has ended. A frozen node would also make every web request that met it take a shard's room for senders.
- The same `Job` keeps its serial when it is enqueued again. That does nothing for a caller who goes on to the next job, and would drop an equal job that was meant as a new one.

**Test.** `PhpClientTest.aCopyThatWasGivenUpDoesNotFollowALaterJobOfItsOrderKey`.

**Cost.** The client holds such jobs for three minutes, until its next call. An enqueue of the same `Job` after `Unknown` now mostly gets `duplicate`. A job that is refused for room when it is sent again is forgotten, and its late copy could still find room.
