# The second lost disk salvaged the same jobs again, though they had finished since

**Found by** an independent, model-run attempt to break the recovery fixes. All 600 completed jobs and 100 cancelled ones ran again.

**Cause.** Nothing recorded what a salvage had delivered, and a leader knows a job only until it finishes.

**The first fix.** A salvage ends by giving each owner of its hashes a [`Survival`](split-defeats-survival.md) for the numbers that it covered. Salvages of one shard take turns, so the next sees that record. It says only what can be proved:

| Doubt | Rule |
|---|---|
| The log or the index has a hole | No record is made |
| A job could not be read | It is listed as an exception. The record ends at the 65th |
| A later leader may have reused the numbers of an uncommitted tail | Those count only for a disk whose log ends in the same term |
| The owner has had another loss since it saved the jobs | It ignores the record, and its children get none |
| A checkpoint has the record, and a log that was cut short lacks the jobs | The next leader drops it |

**Wrong guesses.** A stand-in for each salvaged job would have to be kept for ever. A bitmap that is logged with each batch would grow with the backlog.

**What is left.** Where a rule applies, jobs can run again rather than be lost. So they can if the first salvage is restarted, or is stuck for 10 s and gives up its turn.

**Cost.** Jobs that only the second disk has wait for the first salvage, and a second more. A salvage ends only once every owner of its hashes has a leader.

**Tests.** In `LostDisksTest`: `theSecondDiskBringsWhatTheFirstLackedAndRerunsNothing`, `salvagesThatStartTogetherRunNoJobTwice` and `aDeposedLeadersNumbersHideNoJobOfItsSuccessor`.

**Left open** by that: `theSecondDiskRerunsNothingThoughTheFirstHadADamagedLog`, `theSecondDiskRerunsNothingThoughTheFirstHadADamagedIndex` and `aSalvageThatIsRestartedRerunsNothing`. In the last, the same disk brings the finished job back, as a salvage keeps no record of how far it had got.

**Designed, not built.** The owner could log the numbers that it has taken, as a bounded list of runs in the entry that has the jobs. That would cover a restart, a lost turn and most damage.
A wrong number there would lose a job, as a kept segment or a log with a hole can hold a deposed leader's record under the number of a confirmed one. So a number could count only if it is from a spill file, matches its slot in the index, or lies in an unbroken run of entries that has its own commit.

**Fixed** by bringing salvaged jobs back as [dead letters](../salvaged-dead-letters.md). The records and the turns are gone, and those three tests pass.
