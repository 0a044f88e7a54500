# One damaged job kept a shard from going on after `accept-risk`

**Found by** an independent, model-run test of recovery. Two of three disks were lost, and the third had a damaged job. The shard never had a leader again.

**Cause.** The empty replicas must catch up before anything commits, and that waited at the job for a peer's copy. Only a sole voter ever [gave a record up](damaged-job-stops-moves.md).

**Fix.** A replica that is asked for records also names those that it surely lacks. A record that a second read and every other voter have failed to supply is treated as an only copy's is: it moves as a placeholder, and shows as `damaged`. The peers are still asked, so a replica that returns with it mends it.
A whole copy from a salvage or a merge [takes its place](salvage-drops-whole-copy.md).

**Cost.** Placeholders need cluster format 4, so below it the shard waits for `raise-format`.

**Tests.** `SalvageTest.aDamagedJobOfTheOnlySurvivorHoldsUpNoOther` and `aDiskThatTurnsUpBringsBackTheJobThatWasDamagedOnTheSurvivor`.
