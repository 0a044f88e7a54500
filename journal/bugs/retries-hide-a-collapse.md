# Timeouts passed for usual runs, and hid a collapse

**Found by** a test that was written for [the broken worker](broken-worker-passes-for-overload.md), and shown only in the dispatcher's model (K83).

**How it showed.** A burst of new jobs meets 256 idle slots. Their downstream does best with 20 calls at once, and calls time out after 2 s. With every retry 1 s later, and no end to them, no call succeeds in the second half minute. If the jobs are a second old when the workers come, it gives 90% of its best.
It is the same with one worker, where the rule for broken workers never applies.

With the default retries, whose waits grow, one such burst on a real node got 148 useful calls a second of 400 in its first ten seconds, and 347 to 364 after that.

**Cause.** A type that is behind learns a habit only from its first completion. Here that took 1,872 ms. A failure within one and a half habits is no timeout, so the search took every call for answered, and lifted each limit that it tried.

**Fix.** When a type's breaker opens, a habit of one job is forgotten.

**Not taken.** Never trusting such a habit. A backlog whose jobs mostly fail at their usual length, for their own reasons, would be backed off for good.

**A wrong guess** was that retries start at once, so that the type never seems behind. The trace shows it behind throughout.

**Cost.** Such a type is judged as a new one until its next completion.

**Test.** `CollapseTest.soIsOneThatANewBurstBringsDown`, which failed before.
