# SQS confirmed a deletion that had been refused

**Found by** an independent, model-run test of the SQS endpoint. After a change of `cluster_secret`, a batch listed a deletion as successful, and the message came again.

**Cause.** In a batch that is partly allowed, a forbidden outcome is `stale`. SQS takes a stale deletion for done.

**Fix.** The forbidden completion of a visibility timeout is `unknown`. The gateway sends it again, and alone it is refused. Other outcomes keep their documented answer.

**Test.** `GuardTest.aForbiddenSqsDeletionAmongOthersDoesNotPassForDone`.
