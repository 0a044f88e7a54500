# Three fixes need cluster format 4

**Fixed,** since [nothing serves below format 4](../self-raising-format.md). **Found by** reading the fixes. Each stores or sends something that nodes of the last release cannot read, so no fix was tried for a cluster that may still have them.

| Below format 4 | What is lacking | Test, on the data of 5226a23d |
|---|---|---|
| An SQS message is [moved in two steps](sqs-message-moved-twice.md). A fault can repeat the move, and a live backup can miss a message in a loop of queues | The request that makes both changes in one entry | `BackupTest.norIsOneInAnUpgradedCluster` |
| A merge that finishes a restore runs again the jobs that have finished since | [Notes of purges](merge-skips-purged-jobs.md), without which skipping them could lose jobs | `BackupTest.afterAnUpgradeAMergeRunsNoFinishedJobAgain` |
| After a failover or a restart, [a rate of under one a second](rate-is-passed.md) starts a job early | The logged time of its last start | `UpgradedRateTest.afterAnUpgradeASlowRateOutlastsARestart` |
