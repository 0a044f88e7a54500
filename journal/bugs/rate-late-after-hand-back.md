# An unused rate held a job for two seconds when its shard went back to a restarted node

**Found by** the model, at seed 77870055475.

**How it showed.** Under a rate of one a second, a poll of 1.1 s got nothing five seconds after a failover. No job had ever started.

**Cause.** At that moment the shard was handed back to its preferred node, and so had a new issuer. That saw a horizon that had not passed, and [left room](overtaken-issuer-forgets-starts.md) for one late start of each dispatcher, for two seconds.
At a rate of one that is all the room there is.

**Fix.** A new issuer asks its shard's other replicas (`QuietWanted`). The one that led the term before, if it has stopped, says how long ago a dispatcher last had a start of the queue (`Quiet`). The two seconds count from then.
Both messages are advisory, and nothing waits for them.

**Rejected.** Working that time out from the horizon. An issuer may hand out starts right up to it.

**Cost.** Two new messages, once for each limited queue and term.

**What remains.** The wait is as before if the last issuer has died, is of an earlier release, [led another shard](rate-late-after-split.md) or answers after the census. The time is the queue's, so one type's starts can delay another's by up to two seconds.
Simulator seed 388007000382 shows the wait at 299f3045, after three handovers in two seconds. The last issuer had not finished its census, and such a one still does not answer.

**Test.** `HandedBackRateTest.aJobStartsAtOnceIfNoneHasForTwoSeconds` failed before, at 2,040 ms, as did the script `rate-late-after-hand-back.txt`. `aStartJustBeforeTheHandBackStillCounts` guards the rate.
