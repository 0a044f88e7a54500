# A replaced payload started, if it had been waiting for credit

**Found by** the simulator, as `NEWEST_PAYLOAD_RUNS` in one of some 5,000 fresh seeds.

**How it showed.** A dispatcher stood still for 220 ms, in which a job was saved and given two new payloads. It then started the first payload, after the second had been confirmed.

**Cause.** A fresh job that its session's credit does not cover waits in a line at the leader, already read. The word that it had been replaced did not wait there, and so reached the dispatcher first, which had no such job and confirmed it.
The old payload followed with the next credit. A cancel sends the same word, so by the code a cancelled job could start too.

**Fix.** A job that has changed in that line goes back to its lane.

**Test.** `SessionsTest.aPayloadThatIsReplacedWhileItAwaitsCreditIsNeverSent`.
