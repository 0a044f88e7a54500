# A forced promotion keeps a fan-out's completion and loses what it saved

**Open.** **Found by** an independent, model-run test of the standby, on real nodes.

**How it shows.** A handler saves other jobs, and then completes its own, whose ID is remembered. The primary is lost. At the promoted cluster the job is done and some of those that it saved are missing. Sending it again gets `duplicate`, so the manual's remedy for the lag does not bring them back. Their final job awaits them, or is missing too.
With a standby node restarting, that befell 36 of 370, 103 of 432 and 159 of 1,147 fan-outs. With no fault at the standby it befell 4 of 288, 3 of 376 and 1 of 233.

**Cause.** A standby's shards take their snapshots independently (`Puller`), so they are not of one moment. The completion is in a later snapshot than that of the shard which saved the jobs. `Standbys` orders only parts' ends across shards.

**Not tried.** Promoting to a cut that all shards share.

**Test.** `ForcedPromotionGapsTest.soItHasThoughOneShardWasBehind`, expected to fail. It saves plain jobs in place of parts. The test above it passes, with no shard behind.
