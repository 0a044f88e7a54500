# A job stayed for a minute at a dispatcher that its queue's workers had left

**Fixed. Found by** simulator seed 4088018000657, a storm with growth at the held format. The build was a7b51ea9 with the fixes for [merged letters](merge-brings-back-completed-letter.md) and [salvaged edits](salvage-forgets-edit-in-force.md).

**How it showed.** One limited job had not run at 72 s, when the run gave up. Faults had stopped at about 8 s. The job was not lost. Node 2 had it in its buffer and kept sending `Shortage`, but got no worker.

**Cause.** The queue moved from node 2 to nodes 4 and 6. At 8,129 ms shard 6 sent node 2 a recall, and began a new round, as it does after each. The recall was lost.
It is the last feed of its round, so no gap showed that. Node 2 kept its buffer into the next round. A leader recalls a job once, and takes one that is still held afterwards for a lease.

**Fix.** A dispatcher forgets its buffered jobs when the same leader opens another round, as it does after a gap, and the shard offers them again. It keeps its leases. It also keeps its buffer for a new leader, which recalls afresh.

**Not chosen.** A recall in every round would loop for as long as a lease runs. A second one after a wait needs a timer, and a look in the index for a cold job.

**Wrong guess.** The first reading of the trace missed the lost feed, and said that there had been no recall.

**Cost.** A round that follows a lost demand now has its buffered jobs sent again. That was not measured.

**Test.** `LeaseTest.theRoundThatFollowsALostRecallReturnsBufferedJobsButNoLease` fails without the fix. `FakeShard` now numbers its rounds by term, as a relay does.
The seed passes on its own build with the fix, but the fix can change its timing, so that proves little. It was not run on real processes.
