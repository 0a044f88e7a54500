# Salvage ran jobs again whose completion had been confirmed

**Found by** reading, when salvage was built. Writing the tests showed the third way.

| Cause | Fix |
|---|---|
| A job finished on the surviving copy, and the salvage then sent it again | The first leader after an accepted loss logs the number below which it had every job. Salvage leaves those out |
| The only copy handed out jobs while it was refilled. A crash started the salvage again | Its jobs wait until the old files are gone, unless the salvage is out of room |
| A completion under an old key was answered `ok`, as that number was used and gone. The job lived on under its new key | A shard that starts again empty takes numbers far from its old ones, and answers those `stale` |

The number is that of the last entry applied before the loss, not of the log's end. A deposed leader's tail may have numbers that the lost leader gave to other jobs. The first and the last fix need cluster format 4.

**What is left.** A job runs again if every record of its finish is damaged or lost. That includes a finish which only the lost copies had, since the survivor hands the job out before any salvage could say so.
It may also run again if it is among the last few jobs before the loss, or if a salvage that is out of room is interrupted.

**Tests.** `SalvageTest.aDiskThatTurnsUpRunsNoJobThatHasFinishedSinceTheLoss`; `DamagedIndexTest.aSalvageThatIsInterruptedRunsNoCompletedJobAgain` and `aCompletionIsNotConfirmedForAJobThatWasSalvagedUnderAnotherKey`.

**Since then** the record of what survived has given way to [salvaged dead letters](../salvaged-dead-letters.md).
