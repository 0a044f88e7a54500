# After a restart, a slow type was put down to busy workers

Fixed. **Found by** a run of the [history](../history.md) through a lone node's restart.

**How it showed.** After all of a queue's dispatchers restarted, `status`, `/v1/stats` and the metrics said `workers_busy`, which advises more workers for a slow downstream.

**Cause.** A new dispatcher takes the first run times that it sees for the type's habit.

**Fix.** The dashboard already corrected this from the history. That rule is now `EarlierCauses`, on the dispatcher's node, so every reader gets it. It uses only causes that were seen before that node started. Storing habits would also have mended the scheduling, but needs a new record.

**What it leaves.** The history itself records `workers_busy` after the restart. A node that keeps no copy gives that in its first answer.

**Test.** `CauseAfterRestartTest.aSlowTypeIsStillSlowUntilItIsMended`, which replaces the page's test of the rule. The case of a hung type has no test.

**Closed in 0.5.0.** [A later entry](../unknown-is-an-answer.md#what-earlier-fixes-had-left) says what became of the rest.
