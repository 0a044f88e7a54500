# A backlog behind an order key had an age of zero

Fixed. Past [a bound](#past-the-bound), the age is said to be unknown. **Found by** an independent, model-run test of the monitoring.

**How it showed.** 99 jobs waited for 10 s behind one that had failed. The statistics, metrics and history gave an age of 0, so no alert could fire, and the dashboard said "Clear".

**Cause.** Ages came from the relay's lanes and the dispatchers' buffers. Neither ever holds a blocked job.

**Fix.** `BlockedAges` adds each type's oldest blocked job that is due. Hot jobs are looked at when asked. Cold ones are searched in the background, at most twice a second, from the blocked bits that each spill has. A type's search mostly ends at its first job.
`TypeSummary` now words the cause `order_keys` for `status`, `/v1/stats` and the metrics alike.

**Rejected.** A time in each tally cannot be kept up as jobs leave, and would be stored. The age of a line's first job says nothing of the types behind it.

**What it leaves,** from reading. A type whose spilled blocked jobs are all delayed is read further, up to 512 jobs a tick for half of the time. The cost was not measured.

**Test.** `BlockedAgeTest`, hot and spilled.

## Past the bound

[A later fix](../unknown-is-an-answer.md#what-earlier-fixes-had-left) gave an age to the first 256 types that only the index knows. Any further one showed 0. Now, if the last pass reached that bound, the leader marks each such type that has blocked jobs and was not found. `/v1/stats`, `status`, the dashboard and a gauge report the mark. `oldest_age_ms` stays a number, so programs that read it keep working.

| Option, weighed on paper | Verdict |
|---|---|
| Raise the number | It only moves the bound, as each age takes memory |
| Search when asked | Each scrape could read every blocked job on disk |
| Set `counts_lag` | It would stay set for as long as the backlog lasts, and turn every type's cause on the dashboard to unknown |
| Infer it from blocked jobs with an age of 0 | Wrong where none is due, and blind where a younger job gives the type an age |

**What it leaves.** The history has no such mark, and no sample alert reads the gauge. A marked type's blocked jobs may all be delayed. The mark, like the ages, is as of the last pass.

**Tests.** `BlockedAgeTest.behindHundredsOfUnlistedTypesEachAgeIsGivenOrSaidToBeUnknown` replaces the expected failure, which asked for the exact age. `dashboard-verdicts.test.js` checks the page.
