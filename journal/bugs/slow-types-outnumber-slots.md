# Slow types delay healthy ones where they outnumber the slots

**Open.** **Found by** the slot controller's model: with 700 slow types on 240 slots, some healthy type waits over a second on three to five seeds in ten, and once for 9.6 s. It was six in ten until [one cause was fixed](refused-trial-blocks-others.md).

**Cause.** A type is known to be slow only once a job of it has been tried, and the first tries of so many leave no slot free. A healthy type whose job is by chance as long as the slow downstream's line then looks just like hundreds of slow ones.
[slot-controller-rebuilt](../slot-controller-rebuilt.md) has the orders that were tried.

**Also tried,** before that fix: letting a type with one strike use the reserve once it has waited half a second. With a suspicion under 2 that passed 6 of 16 seeds, as without it, and under 12 it passed 5.

**What a trace of 16 seeds shows.** From the fourth to the sixth second, first tries hold about 205 of the 240 slots, and up to 40 more types wait for theirs. Most healthy jobs that wait over 0.9 s are the first that their type has ever had, so nothing could single them out. The longest waits, of 2 to 5 s, are of types whose last job took as long as the slow line.

**A second attempt (K76)** found that [overtaking was judged wrongly](scattered-calls-pass-for-healthy.md). That fix took the first incident from 12 to 19 of 30 seeds. These were not kept:

| Tried on the same seeds | Passes |
|---|---|
| Untried types that have waited half a second go oldest first | 12 |
| No early second try for a type whose late jobs were short | 9 |
| A second try for all whose late jobs took under three quarters of the line, or under all of it | 9, and 0 |

The long waits that were left in a trace were of a type whose own last job ran for a second or more.

**Smaller cases.** On seeds 3001 to 3008, `swelling` misses once (1,182 ms), and `takeover-paused` twice (a p99 of up to 1,040 ms in a new dispatcher's first ten seconds, with pauses of up to 600 ms). The second is [traced](pause-holds-healthy-types.md).

**Test.** `IsolationTest.eachHealthyTypeKeepsUpWhereSlowTypesOutnumberTheSlots`, which is expected to fail. It replaces an assumption that reported such seeds as skipped.
