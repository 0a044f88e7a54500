# A long job was charged for the crashes of another dispatcher's job

**Found by** reading the limits of [suspects-apart.md](../suspects-apart.md).

**How it showed.** One Java process worked on two queues. A job of a minute was lost each time that the other queue's job crashed it, and so was charged from the ninth.

**Cause.** Each dispatcher keeps only its own suspects apart. A random wait parts short jobs, but not one that outlasts it.

**Fix.** From its third loss a suspect's delivery names its turn. The client gives back a suspect that arrives during the turn of another dispatcher's.
The Node.js and Python clients do the same, with the fields `turn_ms` and `dispatcher`.

**Cost.** The one that waits is delivered and released again, at most twice a second.

**Test.** `SeveralQueuesCrashTest`, and `SubscriptionTest.aSuspectGoesBackWhileAnotherDispatchersHasItsTurn`. For HTTP, the test of that name in `ConformanceStartsTest`, and `HttpCrashesTest.fromItsThirdLossASuspectComesWithItsTurn`.
