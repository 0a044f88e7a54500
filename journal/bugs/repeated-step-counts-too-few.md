# A purge's count was low across a failover

**Found by** an independent, model-run test of the clients and connectors.

**Cause.** A step committed and its reply was lost. The repeat found those jobs gone, and counted only the rest. It could also touch as many again as its limit.

**Fix.** From cluster format 4 a shard commits a step's count with its changes, in the mark that already fences the step's late copies. A client's steps take turns at one name, so a long purge needs one mark.

**What that left.** A shard that [had no room for more marks](short-lived-clients-kill-nodes.md) counted as before. Counts now need no such room. From format 5 they are `Note.BulkCall`s, of which a shard keeps the latest 2,048, and as many again that were retried.

**Tests.** `BulkCountsTest.aStepThatIsRepeatedCountsWhatItsLostTryRemoved`, and the two after it.
