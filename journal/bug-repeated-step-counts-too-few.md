# A purge's count was low across a failover

**Found by** an independent, model-run test of the clients and connectors.

**Cause.** A step committed and its reply was lost. The repeat found those jobs gone, and counted only the rest. It could also touch as many again as its limit.

**Fix.** From cluster format 4 a shard commits a step's count with its changes, in the mark that already fences the step's late copies. A client's steps take turns at one name, so a long purge needs one mark.

**Cost.** A mark for each client that has run a bulk operation in the last five minutes. A shard that [has no room for more marks](bug-short-lived-clients-kill-nodes.md) counts as before.

**Tests.** `BulkCountsTest.aStepThatIsRepeatedCountsWhatItsLostTryRemoved`, and the one after it.
