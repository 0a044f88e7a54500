# A purge, redrive or listing that spanned a salvage ended early

**Found by** an independent, model-run test of salvage.

**How it showed.** `purge` and `dead redrive` exited 0 after 55 of 1,000 jobs, and a listing ended after 100.

**Cause.** A shard that starts again empty numbers its jobs anew, so the old cursor covered none.

**Fix.** The shard refuses a cursor that ends in another life's numbers, and says to start again. It goes by the numbers, since a leader at 0.3.0 refuses a cursor with a new field.

**Not chosen.** Starting again unasked, as a backup does, would list and count jobs twice. A removal would also go on without the `Reach` that says where it stops.

**Test.** `SalvagedStateTest.aSweepThatBeganBeforeDoesNotEndWell`.
