# The dashboard misled a new user in a dozen ways

Fixed. **Found by** an independent, model-run test of the page in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| "No workers" beside running jobs, after restarts | A poller that runs an earlier dispatcher's job sends no poll | The leases that shards report count as busy workers |
| A Resume that was called off deleted the type's own pause | It wrote first, and asked after | It reads the queue's pause first |
| One type's name with another's start time | An incident took its time from its first type, and its name from its culprit | What was behind well before the culprit is an incident of its own |
| A steady backlog read "Slow handlers" | Every type that was held back in an overload was called slow | Only one whose runs have grown is |
| A stray or paused job had the headline in an outage | Only waiting jobs counted, and the cluster's faults not at all | Outages come first, and failed jobs count |
| "Keeping up" while ten jobs awaited retries | Only dead letters, or 20 failures in a row, counted | Delayed jobs do too, while none completes |
| "Keeping up" while three jobs hung | A type with nothing waiting had no cause | It is hung ten seconds after its jobs are overdue |
| "Disk fills in 39 s", and senders said to wait, during a drain | The fall to the quota stayed in the forecast | It is forgotten there, and senders must have been seen |
| "Start one" after a worker had started | The advice was for the first cause | It is for the present one |
| A click after a scroll did nothing | Only a move counted as aiming | A scroll does too, and an ignored click says so |
| A finished job read "waiting" | The list's copy was shown | A click looks it up |
| A blocked job's next attempt lay in the past | That is only when it fell due | It is not shown |
| A pasted carriage return was lost; an exact match was not first; the focus was lost; a full disk's meter kept its colour | | Each is mended |

**A type with a rate read "Workers busy"** for seconds at a time beside a slow type. We took that for the wrong cause, but it was the other: while every slot was taken, the type read "Rate limit" in 29 of 35 samples, and started nothing.
Its unused permits lapsed, and each request for more counted as a wait for the limit. Now a type that has had a permit for a second, and has no slot, waits for workers. See `CauseTest.aTypeWithARateWaitsForWorkersOnlyWhileItsRateWouldLetItStart`.

**A type named `search.*` could not be paused**, through any interface, as the name was taken for a pattern. Such a name is now refused only if it has no jobs and no policy. See `HttpMisreadingTest.aTypeThatReallyHasTheNameOfAPatternCanBePausedByItself`.

**Tests.** `dashboard-faults.test.js`, whose 15 cases all fail on 0.3.0, and new cases in `CauseTest`, `CauseAfterRestartTest` and `TypeSummaryTest`. Only Chromium was used. The focus after a cancel or a full redrive has no test.
