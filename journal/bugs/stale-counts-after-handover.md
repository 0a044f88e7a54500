# Counts by type can be seconds old just after a handover

**Open.** **Found by** the [reference model](../reference-model.md), at seed 232737080928 of 889dcb7c.

**How it shows.** Statistics that were asked for 4 ms after a handover counted as unfinished a job that had died 1.25 s before.

**Cause.** Counts by type follow checkpoints, and a follower makes one only every 3 s. The new leader answered before its first.

**Not tried.** A new leader could make a checkpoint at once, and hold such reads until then.

**Test.** `ScriptsTest.countsAreFreshAfterAHandover`, which is expected to fail.
