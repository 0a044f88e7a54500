# A look-up gave an older job's end

**Found by** two independent, model-run tests of results.

**How it showed.**

- A job completed, and a second with its ID left a shorter record, or none, or died and was deleted. The ID then read `completed`, with the first job's result.
- A merge brought an old dead letter, and a job that had completed read `dead`.
- A dead letter completed late, and a look-up by the next job's key got 404.

**Cause.** A search passed over expired records to older ones, and a job that left no record left no sign either. And job numbers were taken for the order of jobs and of their ends, though a merge gives an old job a new number, and an old job can end last.

**Fix.** [The last record hides the others](../jobs-of-one-id.md), even once it has expired. Dead letters go by their enqueue times. A search by key goes on until it finds that key. The model no longer allows an older record.

**Cost.** While a queue has records, its jobs that keep none are read once more as they finish, like those that do. After a restart every queue's are, until the shard has read through its tables. Neither was timed. A backup includes the expired records that hide another.

**Test.** `LatestJobTest`.

This entry also covers the find `look-up-gives-earlier-jobs-result`.
