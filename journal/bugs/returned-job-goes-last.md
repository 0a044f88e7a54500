# A job that was given back or lost waited through the backlog again

**How it showed.** The first of 20,000 jobs was leased for 2 s and released. All the others ran before it did again. So did they if its lease ran out.

**Cause.** One number was both when a job may start and where it stands in its lane. A recorded lease overwrote it, and the lease's end set it to the present.

**Fix.** A lease keeps the number as the job's *place*. When the run is given up or lost, the status is filed under the place again, and carries the true due time beside it. So every cursor, index and tenant's line finds the job where it was, with no change to them,
while look-ups, expiry, backups and the histogram of waits go by the due time.

A lone loss is charged, and has a retry wait. A lane offers whatever is filed under a past time, so such a job is filed by its due time until then, and `Expiry` moves it. That costs one more status for each loss.

A dispatcher may hold thousands of a burst's jobs, and pulls only as those drain. So the relay tells it how many jobs have returned. It pulls so many at once, as it did for replaced payloads, and puts them first.

**Options not taken.**

| Option | Why not |
|---|---|
| Set the due time itself back | A job of an hour would seem to have waited an hour, and a retry wait could not be kept |
| A flag, and a list of flagged jobs in the relay | A deploy may leave no worker for long enough that the job is spilled, and the index has only the order by time |
| Let failed jobs keep their places too | In a brownout they would use up their attempts while the downstream is still slow |
| Let an SQS message keep its place for ever | It returns without end, so a few bad ones could starve the queue |

**What it broke.** An edit with a delay, just before the lease was recorded, made the place a time in the future, and the job then waited until it. The reference model found that in one script of 3,000. A place is now never later than the due time (`LifecycleTest`).

**What it left (K90).** A restore or a salvage dropped the place, as reading showed. It now travels with the job, in an advisory field that earlier releases skip (`ReturnedJobTest.itKeepsItsPlaceInARestore`). One that was merged into a backlog that was already being served still waited behind 290 of 899 jobs in the simulator. Those were its shard's jobs of the same millisecond: a place is a time, and ties go by number. One that is older than the backlog goes first (`ReturnedJobTest.alsoInAMergeIntoABacklogThatIsBeingServed`), so nothing was changed.

**Test.** `ReturnedJobTest`: three kinds of end, in five kinds of backlog.
