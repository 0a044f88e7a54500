# An SQS redrive policy dropped a newer payload

**Found by** an independent, model-run test of mixed interfaces.

**How it showed.** The last edit of 8 of 20 documents was in neither queue, though no message was deleted.

**Cause.** The copy's ID came from the job's key, which a replaced job keeps. A later payload's copy was a `duplicate` of the first, and the job was completed.

**Fix.** The ID also has the version, if there is one.

**Test.** `SqsJavaSdkTest.eachPayloadOfAJobThatIsMovedGetsItsOwnCopy`.
