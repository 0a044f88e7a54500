# A relay that made no progress kept the outbox's lock

**Fixed.** Independent, model-run tests of 0.5.0 cut the working relay off from the cluster, or retired its secret. Rows waited for the 90 s that were watched, beside a healthy second relay.

**Cause.** Only an idle connection lost the lock, and a relay that tried again every 500 ms was never idle. One timer for all warnings also hid the true cause behind a later one.

**Fix.** A relay takes the lock only while the cluster answers it, and gives it up after ten seconds of trouble of any kind but a quota. Each kind of warning has its own timer. Rights in the database, and row-level security with no policy, are checked before any row is sent.

**Tests.** `OutboxUpkeepTest.aRelayThatLosesItsClusterGivesWay`, `OutboxRightsTest.aRelayThatLacksARightGivesWayToOneThatHasIt`.

**Cost.** A relay asks the cluster four questions a second. While some row is forbidden, a lone relay rests for 0.6 s of every ten.
