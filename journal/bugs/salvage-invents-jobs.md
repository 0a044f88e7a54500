# Salvage could make a job out of a payload's bytes

**Found by** reading, when salvage was built. A producer could plant a job for any queue, if a hole or damage took the header of the job that carried it.

**Cause.** After a hole, salvage searches for records by their checksums, which anyone can compute. It also searched the error texts in kept segments.

**Fix.** From cluster format 4 each record has its shard's *seal*, eight random bytes that no client sees. A record is believed if lengths lead to it from a known start, or if it has the seal.
A shard that is older than its seal asks the old index about any other record. If that cannot tell, the record becomes a dead letter that says so.

Checking that the records after a find form a chain, or have consecutive numbers, proves nothing: a payload can end in just such a chain. Dead letters for all finds would have held back thousands of real jobs for one bad sector.

**Cost.** Eight bytes a job. If an older shard loses all of its index, its unsealed jobs behind a hole need a redrive.

**Tests.** `DamagedIndexTest.aPayloadThatLooksLikeARecordNeverBecomesAJob`; `SalvageTest.recordsWithNoSealBehindDamageRunOnlyIfTheIndexKnowsThem`.
