# SQS did not find a drained queue that only HTTP or Java callers had used

**Cause.** Only the SQS endpoint [marked a queue as used](../sqs-queues.md#existence), and a Java client's jobs pass no gateway.

| Option | Verdict |
|---|---|
| Have every client add the label | Released clients would not, and every queue would show a policy that nobody set |
| Trust the leaders' counters | They are forgotten within 20 idle minutes, and outlast a deletion |
| Use the heartbeats' intake by queue | It sees only the first job of each batch |
| Record the names in the cluster map | Chosen |

**Fix.** For its heartbeat, a leader looks which of its types' counters have moved, so an enqueue does nothing new. It reports those queues until the map has them, and until then a queue's statistics tell of the use.
A use counts only if it is later than the queue's deletion. A purge therefore has each leader date its uses first.

At first only a gathering for that one queue told of the use, and such a question is nearly always answered from a gathering for all. So the queue was not found for its first two seconds. A script of the reference model showed that.

**Cost.** One pass over a leader's counters a second, which we have not timed. New queues change the map, 256 at a time, until it has 5,000. With 100,000 queues it stays at that, and `GetQueueUrl` finds any queue that is not known to be deleted. The record needs cluster format 5.

**A use that died with its leader.** It was only in memory until the map had it. From cluster format 6 it is logged with the queue's first job, and withdrawn from the log once it is on record. That costs each enqueue one look-up in a map, which we have not timed.

**What that left (K12).** It was found by reading, and then shown in tests.

- A backup did not hold the record. It now does, and a restore into a cluster of format 6 adds it to the map (`BackupTest.aDrainedQueueStillExists`).
- A use that was dated by a clock that was ahead outlasted a later deletion. A leader now dates the queue's use no later than the bound that it gives (`SqsCallsTest.aUseThatWasDatedByAClockAheadComesBeforeALaterBound`).

**The limits that stay.** Queues that were drained before cluster format 5 are not on record. Past 5,000 queues, `GetQueueUrl` finds every standard name. Every node and client holds the map, so the record must be bounded, and no bounded record is exact for any number of names.
Of the two errors this is the safe one, as a standard queue works without being created. `KnownQueuesTest.norOnceTheRecordIsFull` is expected to fail.
Two fixes were weighed on paper. Refusing to answer would break callers that 0.3.0 served. Keeping the other names in the shards' indexes would be exact, but splits, salvages and backups would all have to carry them.

**Tests.** `SqsJavaSdkTest` and `UsedQueuesTest`.

The new changes of the map shifted seeded runs, and two then failed. One showed [a fault of rates](overtaken-issuer-forgets-starts.md). In simulator seed 7605547 a calm cluster split under a lease, which then lapsed at no cost. The model allows that around a split, but had not been told of this one. It now is.

**Closed in 0.5.0.** [A later entry](../unknown-is-an-answer.md#what-earlier-fixes-had-left) says what became of the rest, and its tests replace any that are named above as expected to fail.
