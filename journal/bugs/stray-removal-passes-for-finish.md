# After an accepted loss, jobs that a split had taken were removed as finished

**Found by** an independent, model-run review of [an earlier fix](log-damage-undoes-completions.md), and then shown in the simulated world: a survivor and a map from before the split lost 1,981 of 5,000 jobs.

**Cause.** A parent logs the removal of a stray like a finish. Only its range tells them apart, and damage had hidden the entry with that.

**Fix.** While there are strays, every entry that removes a record repeats the range.

**Not taken.** Ignoring a log with no range would ignore most damaged logs.

**Left.** Entries that 0.3.0 wrote do not repeat it.

**Test.** `LostFinishesTest.jobsThatASplitTookAreNotTakenForFinished`, which failed before.
