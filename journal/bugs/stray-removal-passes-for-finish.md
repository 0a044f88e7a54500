# After an accepted loss, jobs that a split had taken were removed as finished

**Found by** an independent, model-run review of [an earlier fix](log-damage-undoes-completions.md), and then shown in the simulated world: a survivor and a map from before the split lost 1,981 of 5,000 jobs.

**Cause.** A parent logs the removal of a stray like a finish. Only its range tells them apart, and damage had hidden the entry with that.

**Tried first.** Entries repeated the range while there were strays, and a log with no range was taken to have removed none. But 0.3.0 does not repeat it, so its logs still lost the jobs.

**Fix.** Old files prove a finish only if they say where the range ended. From cluster format 6 each entry that ends a job does, in a `Note.RangeEnd`.

**Not taken.** The map cannot vouch for a log. After a loss it may lack the split, and its format may have been raised since the log was written.

**Cost.** One hash in each such entry. A damaged log from before format 6 mostly proves nothing, so its finished jobs run again, as they did in 0.3.0.

**Test.** `LostFinishesTest.jobsThatASplitTookAreNotTakenForFinished`. At format 5 it has 0.3.0's entries, and failed while a log with no range was believed.
