# After `accept-risk`, a survivor lacked a job that had been moved twice

**Found by** a model's reading of the code, and then reproduced.

**How it showed.** An SQS message went to another queue, and later on again, while a follower was down. The follower got the start of what it had missed, and the other two disks were lost. The message was then in no queue, though that follower had held it.

**Cause.** A leader [abridges](../trailing-follower.md) the entries of a follower that is behind. It left out the first copy, which had gone since, and kept the removal of the original. [An earlier fix](survivors-edited-jobs-never-run.md) knew a redrive's entry by the note of its bulk call, and a move has none.

**Fix.** The leader notes each record that carries on for a job, as `Note.Successor`, and `EntryBuilder.abridge` keeps those. The guess by bulk calls is gone.

**Wrong guess.** The first test made 60 moves, and passed without the fix: the follower's copy ended up salvaged, with the original as a dead letter.

**Cost.** A few bytes of log for each move or redriven letter. Entries that 0.4.0 wrote have no such note, which matters only to a follower that is behind at the upgrade.

**Test.** `AbridgedSurvivorTest.aJobThatWasMovedTwiceIsStillThere`.
