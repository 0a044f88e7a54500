# A refused listing kept an idle worker waiting for a second

Fixed. **Found by** simulator seed 4820000124 at 28df08b5, with no fault and a dispatcher of 64 KB.

**How it showed.** A worker got nothing for 1.1 s beside a due job.

**Cause.** The dispatcher had no room for the job's type, and so had to ask the shard for it again. A page may push busy types out for an idle worker. In a queue that has started nothing lately it may do so once a second, as a limit may be why nothing starts.
But that second also began anew whenever a gentler page was refused. Here two were, 0.6 s apart, and the first forceful one came after 1.6 s.

**Fix.** That second counts only from the last forceful page.

**Test.** `CrowdingTest.aTypeThatFoundNoRoomWhileItsWorkerWasBusyStartsOnceThatIsIdle`. Three of its six cases failed before.

Seed 4710000458 showed the same symptom at d9bd1f5b. It passes at 28df08b5, which lacks this fix.
