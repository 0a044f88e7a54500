# On 27 noisy nodes, a late healthy type stays late at a few dispatchers

**Open.** **Found by** `LongBrownoutTest`, seed 1, which pauses two healthy types for 32 s in a brownout.

**How it shows.** Most dispatchers have caught up 10 s after the pause. Up to seven have not. Each figure is one run, and any change of the code gives another course of events.

| Build | Seconds after the pause | Longest healthy wait, s |
|---|---|---|
| c77f1a693's rules | 30 to 40 | 25 |
| [The new rules](../judging-by-present-runs.md), without the last two of the scenario's changes | 15 to 30 | 51 |
| With them | 15 to 30 | 37. The last dispatcher caught up after about 24 s |
| With them, and some unrelated changes | 30 to 40 | 41 |

So the longest wait in this scenario has not been shown to be shorter than before.

**Cause, in the last two runs.** The latest dispatchers had been restarted, or were handed a seat. The slow types' [first tries](slow-types-outnumber-slots.md) held nearly all of their slots, for seconds each, and the healthy types had 5 to 10. None of those was under the limit. Why so many tries still ran half a minute after a restart was not traced.

**Test.** `LongBrownoutTest.healthyTypesCatchUpWithinFifteenSecondsAndStayPrompt` is expected to fail. A bound of 10 s from 30 s on was tried too, and the last run missed it.
