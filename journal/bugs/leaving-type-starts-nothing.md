# A type that is to give up its record starts nothing for five seconds

**Fixed** for a job that runs on. **Found by** simulator seed 88033000237 at c47a851a, with no fault and a dispatcher of 64 KB.

**How it shows.** A poll waited 1.1 s and got nothing, though three jobs were due. The dispatcher had room for them, and had been told of them, but sent no pull from 2,591 to 7,601 ms. Nothing was lost.

**Cause.** The types' records were over their budget, and none could be evicted. `TypeEviction` then has a running type leave: it starts no more jobs, so that its record comes free when the last one ends. Without that, types that always have a job running would keep all others out.
This type had a lease of 8 s, so it never ran dry, and was let off only after `LEAVING_MAX`. Up to an eighth of the types can be leaving at once.

**Attempts.** All were undone.

| Change | Result |
|---|---|
| A type leaves for 0.5 s at most | The test and the seed pass, but types with longer jobs seldom run dry, and others wait far longer. Of 150 types with backlogs of 3 s jobs, 100 slots served 98 in two minutes, against 140 |
| A type leaves only for a newcomer, and not to win back borrowed room | The seed passes, which a change of timing may explain. The test still fails, for one type |
| No type leaves | The test passes, and `CrowdingTest.everyTypeIsServedThoughAllHaveBacklogs` fails |

**Fix.** A type leaves only once all the jobs have ended that it ran when its record was first wanted. Until then leaving could not have freed it.
Seeds 810000019 and 810000054 at 078c51e7, and 820001065 at a372317d, had shown the bug again.

**Cost.** Types take turns more slowly. Of 150 types with backlogs of 3 s jobs, 100 slots served 78 in 30 s and 132 in two minutes, against 89 and 145. With jobs of 1 s nothing changed.

A type whose long jobs overlap still leaves. A full fix would [let a lease outlast its type's record](running-types-fill-records.md).

**Wrong guess.** The fix for [a lost recall](job-stranded-at-left-dispatcher.md) had just landed. The seed fails in the same way without it.

**Test.** `CrowdingTest.soTheyDoWhenTheRecordsAreOverTheirBudget`. It was not run on real processes.
