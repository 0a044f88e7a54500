# `6M` was six minutes, and `SUN-SUN/2` was every second day

**Found by** an independent, model-run test.

**How it showed.** `--keep-dead 6M` would delete dead letters after six minutes. The other was the only wrong one of 7,041 cron expressions.

**Cause.** Durations were read in lower case. `SUN-SUN` became `0`, and a step from a single day runs to the end of the week.

**Fix.** A lone capital `M` is refused, and that range loses its step.

**Test.** `UnitsTest.refusesWhatItWouldHaveToGuess` and `CronTicksTest.theFieldsMeanWhatTheyDoInUnix`, which failed before the fix.
