# A good job waits behind the held jobs of a failing type

**Open.** **Found by** a model's comparison of promise 5 with the manual, and shown in the dispatcher's model.

**How it shows.** 100 jobs in a row fail, and the next would succeed. It waits over a second beside idle workers. Behind 30 it does not.

**Cause.** After 20 failed first attempts the type is only probed, in order. The jobs ahead are a backlog, but one that the dispatcher has made.

**Why both cannot be kept.** A good job cannot be told from a bad one without running it. Starting each within a second means starting all of them, which is to have no breaker, and to spend every job's attempts on an outage.
Probing the newest job would help only if the good job is the last, and only while it has not been left in the log.

**Test.** `BlindSpotsTest.aGoodJobBehindManyFailingOnesStartsWithinASecond`, which is expected to fail.
