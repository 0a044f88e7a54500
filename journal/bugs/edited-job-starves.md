# A job that was edited often never started

**Found by** an independent, model-run test of `run_again`.

**How it showed.** A job that was 21st in line and edited twice a second had not run after 100 jobs that came behind it.

**Cause.** Each edit made the dispatcher give the job back. It was pulled again only when the buffer ran low, and went to the end.

**Fix.** The dispatcher pulls at once as many jobs as it gave back, and puts a replaced job in its place by due time. An expiry no longer moves the job back at its shard either.

**Not done.** The place in line alone is not enough, by reasoning: with several edits to a turn, the job would be away whenever a slot came free.

**Cost.** One small pull for each edit of a buffered job. A job that is edited faster than a pull's round trip can still miss its turns.

**Test.** `EditedJobTest.itKeepsItsPlaceInLineHoweverOftenItIsEdited`.
