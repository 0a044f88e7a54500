# A lost index ran completed, remembered jobs again

**Found by** an independent, model-run test of recovery with one copy.

**How it showed.** 200 jobs had completed under `remember_ms` and left the log. After the index was lost, all ran again.

**Cause.** Only the index said which records were stand-ins. Without it they became dead letters, and the jobs' own records, still in kept segments, became jobs.

**Fix.** `StandIns` tells them by their lineage, which a completion's stand-in has had since format 5. A removal's now has one too. The former is salvaged as a remembered ID, and ends its job. The time of the completion is lost, so the ID is held for `remember_ms` from its enqueue: holding it for too long could swallow a new job.

**Test.** `SalvagedStateTest.aCompletedJobStaysRemembered`.
