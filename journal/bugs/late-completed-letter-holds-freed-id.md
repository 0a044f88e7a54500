# A dead letter's late completion holds an ID that a cancel had freed

**Judged not a bug. Found by** an independent, model-run test on three real nodes, which called it arguable: 2 runs of 2, with 10 of 10 IDs.

**How it shows.** `remember_ms` is an hour. A job dies when its last lease expires. A `run_again` saves a second job with the ID, which is cancelled. The first job's worker then completes it, and the next enqueue is a `duplicate`. If the completion comes before the cancel, that enqueue is saved.

**Cause.** `Lifecycle.finish` remembers the ID from the moment of a completion, also for a letter that a newer job has followed.

**Why it stands.** This is from reading. The case was not played against the model.

- The manual takes a completion ["however late"](../../docs/internals/lifecycle.md), and `remember_ms` is [how long a completed job's ID counts as a duplicate](../../docs/reference/http.md). The cancel did free the ID. The completion came after it, and began a hold of its own.
- The reference model has the same rule. `Life.completeLate` goes through `Life.finish`, which holds the ID whether or not the letter was followed. Only the hold of a letter as such ends with a newer job, in `Life.heldUntil`.

**The other reading.** "A letter holds its ID until a newer job takes that" could be taken to cover its completion too. But a completed job is no longer a letter.

Nothing was changed, and no test was added.
