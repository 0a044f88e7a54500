# A salvage runs a finished job again if every record of its finish is lost

**Closed** by [salvaging one copy like three](../one-copy-like-three.md). With one copy such a job is now a salvaged dead letter, and does not run unasked. What only lost disks knew remains a limit. The rest of this page is from before that.

**Open. Found by** an independent, model-run test of recovery. With one copy, that takes an index that cannot be read, and a log that has moved on.

**Why no salvage can mend it.** The job's own record is never changed, so what is left is byte for byte what an unfinished job would have left. Dropping it, or making it a dead letter, would treat every waiting job of the backlog in the same way.

A second record of each finish, outside the index, would survive more damage at the price of a write for each finish. That is what three copies are for.

**Test.** `SalvageTest.aFinishedJobStaysSoThoughEveryRecordOfThatIsLost` is expected to fail.
