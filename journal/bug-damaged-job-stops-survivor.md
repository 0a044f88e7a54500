# One damaged job kept a shard from going on after `accept-risk`

**Found by** an independent, model-run test of recovery. Two of three disks were lost, and the third had a damaged job. The shard never had a leader again.

**Cause.** The empty replicas must catch up before anything commits, and that waited at the job for a peer's copy. Only a sole voter ever [gave a record up](bug-damaged-job-stops-moves.md).

**Fix.** A replica that is asked for records also names those that it surely lacks. A record that a second read and every other voter have failed to supply is treated as an only copy's is: it moves as a placeholder, and shows as `damaged`. The peers are still asked, so a replica that returns with it mends it.
The shard does not count such a job as [kept through the loss](bug-salvage-reruns-completed-jobs.md), and a whole copy from a salvage or a merge takes its place.

**Cost.** A lost disk that turns up also brings back the jobs after the damaged one that have finished meanwhile. Placeholders need cluster format 4, so below it the shard waits for `raise-format`. A damaged payload of `run_again` is not replaced by a salvage.

**Tests.** `SalvageTest.aDamagedJobOfTheOnlySurvivorHoldsUpNoOther` and `aDiskThatTurnsUpBringsBackTheJobThatWasDamagedOnTheSurvivor`.
