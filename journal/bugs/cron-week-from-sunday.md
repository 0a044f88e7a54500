# A range of days could not start with `SUN`

**Found by** an independent, model-run test of jobs. `30 1 * * SUN-THU` was refused as "Invalid range! [7,4]".

**Cause.** The library reads `SUN` as 7.

**Fix.** At the start of a range it is given as 0. No stored schedule changes: such a range was refused, except `SUN-SUN`, which still means Sunday. It costs nothing.

**Test.** `CronTicksTest.theFieldsMeanWhatTheyDoInUnix`.
