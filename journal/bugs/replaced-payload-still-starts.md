# An old payload started after its replacement was confirmed

**Found by** an independent, model-run test that checks a record of clients' requests under faults.

**How it showed.** A waiting job got a new payload with `run_again` and an hour's delay. A poll made after the `duplicate` got the old payload at once. A cut link made it likely, but busy cores were enough.

**Cause.** The shard answered at the commit, and only then told the dispatcher that buffered the job.

**Fix.** A replacement is owed to the dispatcher as a cancellation is, and the enqueue and its resends wait for the same confirmation. Two things differ from a cancellation.
The notice follows the jobs in the outbox, so it may go in a later feed than the next. And after a new round only a read shows which of the kept jobs were replaced, so the wait covers that read.

**Cost.** A request that replaces the payload of a dispatched job takes one more round trip, and so do the other jobs of its batch. While a dispatcher is being lost it takes about two seconds.
A dispatcher of the last release confirms nothing, so during an upgrade the wait is 700 ms.

**Test.** `RemovedJobTest`, with `REPLACEMENT`: three cases failed before. `DropsTest` covers the read.
