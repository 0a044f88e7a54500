# A second merge ran a replaced payload, if that had failed once

**Found by** an independent, model-run test of backups, which tried to break [the first fix](second-merge-reruns-replaced-payload.md).

**Cause.** A merge stored the payload's lineage, and then took over the other cluster's further state. That made the payload anew, with no lineage. So did the mending of a damaged payload.

**Fix.** `Payload.inRecord` takes the lineage with the record, so no caller can leave it out.

**A wrong guess.** The first test passed without the fix, as its job was never recorded as running.

**Cost.** None.

**Test.** `MergeTest.soDoesOneThatHadFailedInTheOtherCluster`. The mending has none of its own.
