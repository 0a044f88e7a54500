# A standby whose clock was ahead ended waits early

**Found by** reading, and shown on real nodes by an independent, model-run test of the standby.

**How it showed.** The standby's clock was ten minutes ahead, and it was promoted with no loss. Of 20 each with five minutes to go, all delays ended, all retries ran, all jobs expired, and all remembered IDs made second jobs.

**Cause.** Snapshots brought the primary's times, and the standby judged them by a cluster time of its own.

**Fix.** [A standby keeps to its primary's time](../one-time.md#a-copy-carries-the-time). A primary on 0.5.0 sends none, so this begins once it is upgraded.

**Cost.** A standby whose machines' clocks differ from the primary's time shows a gap, with its alert.

**Test.** `StandbyTimeTest.aDelayEndsOnTimeThoughTheStandbysClocksAreOff`. The simulator's audit no longer corrects a standby's time by its clocks' error.
