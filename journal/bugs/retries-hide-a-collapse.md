# Quick retries can hide a collapse

**Open.** **Found by** a test that was written for [the broken worker](broken-worker-passes-for-overload.md), and shown only in the dispatcher's model.

**How it shows.** A burst of new jobs meets 256 idle slots. Their downstream does best with 20 calls at once, and calls time out after 2 s. With every retry 1 s later, and no end to them, no call succeeds in the second half minute. If the jobs are a second old when the workers come, it gives 90% of its best.
It is the same with one worker, where the rule for broken workers never applies.

With the default retries, whose waits grow, one such burst on a real node got 148 useful calls a second of 400 in its first ten seconds, and 347 to 364 after that.

**Likely cause, not traced.** The search hears only of types that are behind. The first failures open the breaker, which puts retries first in line. Those start at once, so the type never seems to have waited, and its retries alone keep the downstream overloaded.

**Test.** `CollapseTest.soIsOneThatANewBurstBringsDown`, which is expected to fail.
