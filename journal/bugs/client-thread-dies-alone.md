# A thread of a worker could die and leave the rest running

**Found by** a model's reading of the clients, after a Python worker's renewing thread had died.

**How it showed.** With an error put into its renewing thread, a Python worker ran on. With an endless grace, its `close` would overflow a wait and never return. In Node.js an `onWarning` that threw kept an overrun job from failing.

**Cause.** Nothing watched a worker's threads, and the application's code ran on them unguarded: an error's `__str__`, a table of handlers that may change, a listener.

**Fix.** A Python worker that loses any thread stops, gives its jobs back, and raises the cause from `join`. Senders outlast a result that cannot be given, and the application's code is guarded where it is called. Java already closes the whole client when its thread fails.

**Test.** `HttpMishapsTest.aPythonWorkerThatLosesAThreadStopsAndGivesItsJobsBack` and `.aNodeWorkerOutlastsAListenerThatThrows`. `ConformanceHandlersTest.workersUnderLoadMeetNoErrorAndRunNoJobAgain` and `CommandProcessesTest.aWorkerUnderLoadMeetsNoErrorAndLeaksNoDescriptor` look for more.
