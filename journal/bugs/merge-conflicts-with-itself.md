# A merge failed with a conflict that it had caused itself

**Found by** an independent, model-run test of backups and merges. With one node frozen, it said that a policy had changed since it was read, though nobody else had edited any.

**Cause.** It sets each policy by compare-and-set, and a resend met the value that its first try had stored.

**Fix.** After a conflict it tries once more, and expects the value that it sets. That succeeds only if the policy already has it. Any other edit still fails the merge.

**Test.** `BackupTest.aMergeGoesOnIfAPolicyAlreadyIsWhatItWouldSet`.
