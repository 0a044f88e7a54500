# After a promotion, DeleteMessage succeeded and deleted nothing

**Found by** an independent, model-run test of the standby, on real nodes.

**How it showed.** A consumer received 20 messages at the primary, and deleted them at the promoted standby. All deletes succeeded, and all 20 came again.

**Cause.** SQS reports a stale completion as done, which is true only if the job is gone. Another cluster's lease is stale while its job may be there. The same held after a restore.

**Fix.** `Settling` refuses another cluster's handle with `ReceiptHandleIsInvalid`.

**Test.** `SqsJavaSdkTest.anotherClustersReceiptHandleIsRefused`.

**Cost.** None measured. The check reads the cached map.
