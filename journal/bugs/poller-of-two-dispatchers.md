# A poller's job was charged for a crash that another dispatcher's job caused

**Found by** reading the limits of [crash-suspects.md](../crash-suspects.md).

**How it shows.** One HTTP process polls two queues, or a queue with several dispatchers. A job that is its only one from one dispatcher is charged when a job from the other kills the process.

**Cause.** Each dispatcher judges by the leases that it gave.

**Fix.** A poller has no connection whose end shows that it died, so sparing all would spare every lease that one lets expire. The Node.js and Python clients renew their leases, and now say so and how many queues their process works on.
They use a header, as a node of the last release would refuse a new field. With several queues, or a queue with several dispatchers, their losses are shared, as a Java worker's are.

**Cost.** A culprit crashes such a process nine times before it is charged. A poller that does not send the header is judged as before, since nothing else tells its crash from a hang.

**Test.** `CrashSuspectsTest.aPollersJobIsNotChargedForOneThatCameFromAnotherDispatcher`, whose polls now say so, and `HttpCrashesTest`.
