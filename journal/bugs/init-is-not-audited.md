# `init` left no audit line, and `DeleteQueue` two

**Found by** an independent, model-run test, which counted the lines that each operation left through the command line, HTTP and SQS.

**Cause.** `init` does not use the client, which reports the other operations. `DeleteQueue` freed its IDs as a caller with no auditor, so that step was reported by itself.

**Fix.** `Founder` reports its outcome, and the deletion's steps go to its request's line.

**Left.** Deleting a limit or schedule that does not exist is logged with `count=1`. A policy's line lists every field, also those that are unset.

**Tests.** `TokensTest.foundingTheClusterLeavesAnAuditLine` and `deletingAnSqsQueueLeavesOneAuditLine`.
