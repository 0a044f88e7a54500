# A backlog behind an order key had an age of zero

Fixed, but for [a corner](#what-is-still-open). **Found by** an independent, model-run test of the monitoring.

**How it showed.** 99 jobs waited for 10 s behind one that had failed. The statistics, metrics and history gave an age of 0, so no alert could fire, and the dashboard said "Clear".

**Cause.** Ages came from the relay's lanes and the dispatchers' buffers. Neither ever holds a blocked job.

**Fix.** `BlockedAges` adds each type's oldest blocked job that is due. Hot jobs are looked at when asked. Cold ones are searched in the background, at most twice a second, from the blocked bits that each spill has. A type's search mostly ends at its first job.
`TypeSummary` now words the cause `order_keys` for `status`, `/v1/stats` and the metrics alike.

**Rejected.** A time in each tally cannot be kept up as jobs leave, and would be stored. The age of a line's first job says nothing of the types behind it.

**What it leaves,** from reading. Types that only the index knows have no such age. A type whose spilled blocked jobs are all delayed is read further, up to 512 jobs a tick for half of the time. The cost was not measured.

**Test.** `BlockedAgeTest`, hot and spilled.

## What is still open

[A later fix](../unknown-is-an-answer.md#what-earlier-fixes-had-left) gave an age to the first 256 types that only the index knows. Any further one still shows 0, and nothing marks that as unknown. `BlockedAgeTest.evenIfHundredsOfSuchTypesAreOlder` is expected to fail.

Raising the number only moves the bound, as each age takes memory. Setting `counts_lag` was weighed on paper: it would stay set for as long as the backlog lasts, and turn every type's cause on the dashboard to unknown.
