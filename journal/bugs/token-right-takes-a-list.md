# `token add` took a list as one queue, and `policy show` cut times short

**Found by** an independent, model-run test of the manual.

**How it showed.** `--produce mail,search` gave no right on either, and `--lease 90500ms` was shown as `1m30s`.

**Cause.** Rights were never checked as names. Policies were shown with the two units that suit an age.

**Fix.** A list or a pattern is refused, and settings are shown exactly.

**Test.** `TokenCommandTest.aListOrAPatternIsNoQueuesName` and `EverydayUseTest.aPolicyShowsItsTimesExactly`, which failed before the fix.

**Cost.** A right on a queue with a comma in its name must be written into the file by hand.
