# Counts by type can be seconds old just after a handover

Fixed. **Found by** the [reference model](../reference-model.md), at seed 232737080928 of 889dcb7c.

**How it shows.** Statistics that were asked for 4 ms after a handover counted as unfinished a job that had died 1.25 s before.

**Cause.** Counts by type follow checkpoints, and a follower makes one only every 3 s. The new leader answered before its first.

**Fix.** A new leader whose spilled jobs have changed makes a checkpoint at once, and reads of its types wait for that. In the script, the answer takes 12 ms of simulated time instead of 1.

**What it leaves.** The wait ends after a second, or with the term, since statistics must still answer when a disk hangs or is full. The counts are then those of the last checkpoint.
`LogTier.typeStats`, which gives a node's own figures from memory, does not wait.

**Test.** `ScriptsTest` plays `rigs/model/scripts/stale-counts-after-handover.txt`.
