# A step beside a weekday ticks on days that Vixie cron would not

**Found by** an independent, model-run test of jobs, from memory of Vixie cron. It also met [the refusal of `SUN-THU`](cron-week-from-sunday.md), which is fixed.

`0 0 */2 * 2` ticks on odd days *and* on Tuesdays. Vixie cron ticks on odd Tuesdays only, because it asks whether a field begins with `*`, and so gives `*/2` and `1-31/2` different meanings.
The rule here is that of POSIX, which has no steps: where both day fields are restricted, either may match.

**Decision: the rule stays, and the manual states it.** Changing it would take ticks away from stored schedules in silence. Changing it for new schedules alone was considered. It needs a stored mark that a backup
must carry, and would make one expression mean two things in one cluster, so that renaming a schedule moved its ticks. The second half of the reproduction, which expects Vixie's rule, is held to be wrong, and still fails.

A later test found that the library reads `*/1` as `*`, which the manual now says.

**Test.** `CronTicksTest.aStepRestrictsItsDayFieldLikeAList` pins the rule for every hour of a year.
