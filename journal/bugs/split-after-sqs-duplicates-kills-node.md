# After many duplicate SQS sends, a split killed the new shard's leader

**Found by** an independent, model-run test on real processes: `split-after-sqs-duplicates-kills-node` and `split-after-sqs-duplicates-kills-nodes-of-three`.

**How it showed.** One node took 118,000 sends that repeated ten messages. A second joined and exited, at each restart too, with `an entry may have 3145728 bytes, got 7831693`. With three nodes and 55,000 sends, the fourth and an old member exited.

**Cause.** A page bounds its calls by its span of job numbers, but every duplicate was filed under the latest job's number. And `PageInParts` neither counted nor divided calls, and took them to be in order, which those from the index are not. 0.3.0 records no duplicates.

**Fix.** A duplicate uses up a number of its own, which its entry records in a field that 0.3.0 also applies. `PageInParts` sorts, counts and divides calls. Dividing alone would have left the page without a bound.

**Cost.** Job numbers have gaps. No format changes.

**Tests.** `SqsCallsTest.aSplitTakesMoreDuplicatesThanFitInAnEntry` fails without the fix. `aRestartedLeaderGivesNoJobTheNumberOfADuplicate` guards the gaps.
