# A merge deleted a producer's job that had a tick's ID and due time

**Closed**, with all that it left, by [an import only adds](../import-only-adds.md). The rest describes the design before that.

**Found by** an independent, model-run test of backups and merges. Five jobs were saved ahead of time under coming ticks' IDs, and the other cluster completed those ticks. After a merge none of the five ran.

**Cause.** `Kin` knows a tick from below format 6 by its ID and due time. It assumed that no producer could choose that time, which holds only once it has passed.

**Fix.** A job or a completion from before the tick is not the tick's. A job that was saved between the tick and its due time must also have the schedule's content, or a tick's lineage.

**Cost.** A tick from below format 6 that was made by its due time may run in both clusters if its schedule's payload has changed since.

**Test.** `MergeTest.aProducersJobThatIsDueWithATickIsKept`.

## What that left: the tick was dropped instead (fixed in part)

**Found by** a model's reading, and then shown on real nodes. A producer used the IDs of two past ticks that its cluster had not made, and one of those jobs completed. A merge left out both of the other cluster's waiting ticks.

**Cause.** `Kin` asked only the waiting side to show that it was a tick. Any job or completion with that ID and type, from after the tick, counted as its twin.

**Fix.** An unfinished job must show it too. A completion cannot, as a tick from below format 6 leaves the same as a producer's job.
So from format 6, a job with a tick's ID and no lineage leaves one that dates from before every tick (`Lineage.ofNoTick`). The two are then any two jobs with one ID, and on the real nodes both ticks became `displaced` dead letters.

**Rejected on paper.** Counting only completions with a tick's lineage. Every tick that a cluster at format 5 had completed would [run again](merge-reruns-remembered-ticks.md).

**Cost.** A lineage in such a job's record. A tick that an operator has enqueued again by its ID no longer keeps out the real one. Nor does a tick from below format 6 that has begun, or that completes at format 6.

**Still open.** A producer's job that completed below format 6 counts for the tick. Its record holds no payload to tell them apart by. `MergeTest.alsoIfThatCompletedBelowFormatSix` is expected to fail.

**Tests.** In `MergeTest`: `aTickIsKeptThoughAProducersJobWithItsIdHasCompleted` and `aTickIsKeptBesideAProducersUnfinishedJobWithItsId`. Both failed without the fix.
