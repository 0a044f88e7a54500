# A dry run of `retry-now` counted too many

**Found by** an independent, model-run test of the clients and connectors.

**Cause.** Below cluster format 4, only a replaced payload's record tells its delay from a backoff. The real run read that record, and the dry run did not.

**Fix.** Both take the same path, and the dry run leaves out only the write.

**Cost.** A dry run reads the replaced payloads of the jobs that it counts.

**Test.** `BulkCountsTest.aDryRunOfRetryNowCountsWhatItWouldRetry`.
