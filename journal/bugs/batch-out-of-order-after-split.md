# One sender's enqueues of an ID swapped at a split

Found by an independent, model-run test of growth: 6 of 16 `submitAll` calls left their job with the older payload.

The client had several batches out. The leader turned away one that had a job of the other half, and took the next. Naming the shard's range in each request would mend splits alone,
but a leader that gains its place between two requests, or two look-ups that end out of order, do the same.

So jobs with one ID are now out in only one batch at a time. They may share it, so a stream of edits is not slowed to one a round trip. A job that waits for its predecessor holds up its shard's line for that round trip.
A queue's quota is also recounted only between requests, so that a refused job is not resent over a later one that was admitted.

`EnqueuesTest.jobsWithOneIdKeepTheirOrderWhenASplitTurnsTheFirstAway` shows it.
