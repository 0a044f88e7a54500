# Jobs that waited for a killed Go worker's bulk call started after their expiry

**Found by** reading, and then shown by an independent, model-run test of the clients.

**How it showed.** Two jobs with an expiry of 4 s waited for a call, and the worker was killed. Both first started 5.6 s after their expiry.

**Cause.** The worker told the cluster of a job's start before the job joined its group.

**Fix.** It tells once the call is due. The jobs then meet again in a group of their own, which waits half a second for stragglers.

**Test.** `ConformanceBulkTest.aJobWhoseWorkerDiesInItsWaitIsNotChargedAndCanStillExpire`, and `TestJobsThatCanExpireStayTogetherAsTheyTellOfTheirStarts`.

**Cost.** A call with jobs that can expire begins one round trip later, or half a second if one of them drops out then.
