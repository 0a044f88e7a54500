# `work` failed a job whose command had exited 0

**Found by** an independent, model-run test of the command line.

**How it showed.** `sh -c 'sleep 3 & sleep 0.5'` under a `max-run` of 1.2 s made five dead letters of five jobs.

**Cause.** After the exit, `work` waits a second for each pipe that a child still holds. That counted as the run.

**Fix.** That wait goes on beside the next job, and `work` ends only after it. A failure still waits, since the output is its error's text.

**Wrong guess.** At first no wait at all was left in the run. An independent, model-run test then lost 70% of the output behind a slow reader, as nothing held the next command back. A run now lasts while its output is being copied, and ends once its pipes are quiet.

**Tests.** `EverydayUseTest.aChildThatHoldsTheCommandsPipesIsNoPartOfItsRun` and `theNextCommandWaitsUntilASlowReaderHasTheLastOnesOutput`.
