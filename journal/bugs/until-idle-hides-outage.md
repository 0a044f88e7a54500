# `work --until-idle` took an outage for an empty queue

**Found by** an independent, model-run test of the commands.

**How it showed.** With two of three nodes down and jobs waiting, the command exited 0.

**Cause.** It went only by the time since its last job.

**Fix.** In the last five seconds of its idle time it asks each second whether every shard has a leader (`IdleWatch`). It ends only five seconds after the last answer that says no, and exits 1 once that has gone on for `--timeout`.

**Cost.** About six requests for statistics before a worker ends.

**Test.** `NoMajorityTest.aWorkerDoesNotTakeTheOutageForAnEmptyQueue`, which failed before, and `IdleWatchTest`.
