# A Java worker whose token was removed idled in silence

**Found by** an independent, model-run test of token rotation. A Python worker exited with the reason. `work` and a Java worker still ran 90 s later, and had logged nothing.

**Cause.** Once it had a map, the client ended only for `wrong_cluster`. It dialled without end after `unauthorized`, so calls waited out their timeouts too.

**Fix.** The two share one rule. If most seeds deny the client and no member is up, workers stop and calls fail with that code. The first denial is logged.
Any node's answer clears the seeds' denials, or a token that was once missing would end the client at a later outage.

**Test.** `EnqueuesTest.soDoesOneWhoseTokenHasBeenRemoved`.

**Cost.** A worker no longer outlasts a token that is removed from every node and then put back.
