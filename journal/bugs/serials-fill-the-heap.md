# Senders' remembered serials had no bound in bytes

**Found by** a model-run reading of `SenderMarks`. It was shown in a simulated shard, and not on real processes.

**Cause.** A mark keeps every serial from its sender's floor on. A sender whose floor stood still grew it without end, and each sender that had gone left its last batch for five minutes.

**Fix.** A shard has 512 bytes of serials and answers for each sender that it has room for. Past that, its leader halves marks by raising their floors, the largest and idlest first. Such a mark says so, and a copy of a job below its floor is answered `unknown`.
Without that flag an HTTP producer would be told `invalid`, which means not saved, and a restore would take the job for dealt with.

**Rejected.** Making the sender wait. A Java client's floor stands still while one shard is silent, and the healthy shards would then stop too.

**Cost.** Past the bound, a straggler can end as `unknown`. It needs cluster format 6.

**K58 stays.** The [bound on the number of senders](short-lived-clients-kill-nodes.md) is as it was.

**Test.** `ResentEnqueueTest.serialsTakeBoundedMemoryAndAForgottenOneIsNeitherRefusedNorSavedAgain`.
