# Open: a poller's job can be charged for a crash that another dispatcher's job caused

**Found by** reading the limits of [crash-suspects.md](crash-suspects.md).

**How it shows.** One HTTP process polls two queues, or a queue with several dispatchers. A job that is its only one from one dispatcher is charged when a job from the other kills the process.

**Cause.** Each dispatcher judges by the leases that it gave.

**Tried.** A named poller's queues now count together at one dispatcher, and a Java worker says that it has other sources. A poller has no connection whose end shows that it died, so the same rule would spare
every lease that one lets expire. The Node.js and Python clients could say in each poll that they have other sources, which needs a new field of the HTTP API.

**Test.** `CrashSuspectsTest.aPollersJobIsNotChargedForOneThatCameFromAnotherDispatcher`, expected to fail.
