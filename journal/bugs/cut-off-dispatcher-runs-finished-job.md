# A cut-off dispatcher handed out cancelled jobs

**Found by** `chaos` seed 575277, and then by an independent, model-run test.

**How it showed.** With one node cut off, 12 of 45 cancelled jobs went to polls that were made after the cancellation had been confirmed.

**Cause.** A shard confirmed a removal once it had committed. A dispatcher starts what it has buffered until it has heard nothing for 600 ms.

**Fix.** The reply to a cancellation, a purge or a late completion waits until each dispatcher has confirmed the feed that drops the job. For one that is written off instead, it waits 700 ms more,
since that one may have heard the shard to the last. A new leader waits likewise for the dispatchers that it inherits. A fixed wait of 600 ms was the first idea, but a deposed leader on the dispatcher's own node keeps it going for longer.

**Cost.** One round trip to the dispatcher for a job that is there, and about two seconds while a dispatcher is being lost. One of the last release confirms nothing, so beside it each such reply takes 700 ms.

**Test.** `RemovedJobTest`.
