# A new leader kept queues from a dispatcher that had only answered late

**Found by** [a trace of late jobs on starved nodes](late-jobs-on-starved-nodes.md) (K68).

**How it showed.** After a change of leader, a dispatcher that held 112 jobs was recalled as soon as it had answered. Two seconds later the standby's round was begun again too. Each new round voids the session's pulls.

**Cause.** A new leader turns to a standby if a dispatcher has not answered in 100 ms. When it then did answer, it was taken for one that had come back, whose workers need two seconds to reconnect.

**Fix.** A dispatcher that still holds the last leader's jobs gets its queues back at once.

**Test.** `SessionsTest.aDispatcherThatAnswersANewLeaderLateIsNotTakenToHaveLostItsWorkers`, which failed before.
