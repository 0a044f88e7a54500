# A merge deleted a producer's job that had a tick's ID and due time

**Found by** an independent, model-run test of backups and merges. Five jobs were saved ahead of time under coming ticks' IDs, and the other cluster completed those ticks. After a merge none of the five ran.

**Cause.** `Kin` knows a tick from below format 6 by its ID and due time. It assumed that no producer could choose that time, which holds only once it has passed.

**Fix.** A job or a completion from before the tick is not the tick's. A job that was saved between the tick and its due time must also have the schedule's content, or a tick's lineage.

**Cost.** A tick from below format 6 that was made by its due time may run in both clusters if its schedule's payload has changed since.

**Not tried.** By reading, a producer's job that was saved after the tick and has completed still counts for the other cluster's tick, if that has yet to begin.

**Test.** `MergeTest.aProducersJobThatIsDueWithATickIsKept`.
