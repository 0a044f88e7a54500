# Five differences from SQS were not listed

**Found by** an independent, model-run test. It compared replies with recordings of AWS and the API reference.

**Cause.** A send ignored `X-Amzn-Trace-Id`. The other four follow from how messages map to jobs.

**Fix.** That header becomes `AWSTraceHeader`. The other four remain, and `docs/sqs.md` lists them: a late change of visibility, the count of receives after a move, and the groups `default` and `*`.

**Test.** `MessagesTest`.

## Listing was no fix

Three of the listed differences changed what a consumer gets, and are now gone. A move keeps the count of receives in a header, and the groups `default` and `*` travel in another. `SqsLivesTest` has both.
`ChangeMessageVisibility` after the timeout stays refused, since `stale` is final.
