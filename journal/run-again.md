# Replacing the payload of a job that may be running

A job's record never changes, and a shard does not know which jobs have started in the last second. The options were weighed on paper, and only the last was built.

| Option | Against it |
|---|---|
| Ask the dispatcher, then decide | Each such enqueue waits for a round trip, and for a failover. The answer can be out of date when it arrives |
| A second job that waits behind the first | Two unfinished jobs have one ID, which look-ups, cancels, counts and salvage all assume cannot be. Every way of ending must wake the second |
| Finish the job and add a new one that takes over its lease | The lease's token names the old key, and an unrecorded lease cannot be taken over |
| Keep the job, add the payload as a record of its own, and point the job's status at it | Reading the job takes one more look-up |

The extra record has the job's ID, so a split keeps the two together. It is filed like the stand-ins of `remember_ms`, which no count or relay sees.
Each lease names the version that it runs. When a lease of an older version ends, in whatever way, the job waits again. A late or repeated `complete` of an older version changes nothing.

Correctness needs no word from the dispatcher. The relay does ask it to return a replaced job that it has not started, but only to save a run of the old payload.

A replaced job keeps its place in line. Had each edit moved it to the back, a document that is edited often would never be indexed behind a backlog.
