# One queue's messages in flight filled every dispatcher

**Found by** an independent, model-run test of SQS.

**How it showed.** With 4 MB of dispatch memory, receives dried up at 45,000 messages in flight, and other queues got nothing.

**Cause.** Each lease kept 256 bytes until it ended, and nothing bounds how many jobs a poller holds.

**Fix.** Once leases take a quarter of the memory, the dispatcher hands pollers' oldest recorded leases back to their shards. A shard judges them alone, as it does after a dispatcher's loss. HTTP polls are treated alike.

**Cost.** An outcome for such a lease takes one more hop, and the lease no longer informs the sharing of slots. Leases under a concurrency limit stay, since the limit counts them here.

**Test.** `ManyLeasesTest`.
