# Handlers that kept the interpreter busy lost their leases

**Fixed,** in Python by [a child process](../renewals-beside-the-work.md). It is still open for the few Python programs that cannot have one, or that need a client certificate.

**Found by** an independent, model-run test of the clients. A Python handler held the interpreter's lock in a native call for 10 s, under a lease of 4 s, and its job ran twice.
A model's reading added Node.js handlers that each block briefly after an `await`, and resume together (K103).

**Cause.** Renewals were sent by the same interpreter, or event loop. Neither client gets a turn in between, so a fix must renew from outside it.

**Fix for Node.js.** A worker thread stands by. While the event loop has had no turn for 200 ms, it renews the leases of started jobs whose outcomes are unreported, until `max_run_ms`.
Each lease's end is in shared memory, or the run's own timer would abort its signal as the loop resumed. A paused process pauses the thread too, and so still loses its jobs.
On a real node, 30 handlers that each blocked for 500 ms under a lease of 3 s each ran once, and no signal was aborted.

**Cost.** A thread for each client that has workers, and a message for each poll, neither measured. A handler that loops for ever keeps its process's jobs until `max_run_ms`, as in Java.
A bundler may drop the thread's file, and the worker then warns and goes on without it.

**First tried for Python.** In a prototype, a child process renewed each running job's lease over plain HTTP. On a real node, the job in the native call then ran once.
But a worker that was paused for 14 s kept its job under a lease of 4 s, while another stood idle. It was not kept: through a pipe, a paused parent looks the same as a busy one.

The rest was weighed on paper.

| Option | What stands in the way |
|---|---|
| A second process that renews | An `ssl.SSLContext` cannot be passed to it, a frozen program has no interpreter to start, and forking a process with threads is unsafe. It must also stop renewing while its parent is paused |
| The node renews while a connection stays open | A paused or hung worker would keep its jobs |

**Where it is open,** give such types a lease of three times the longest block, or do the work in a child process.

**Tests.** `ConformanceRuntimesTest.nodeHandlersThatResumeTogetherAndBlockKeepTheirLeases`, `.aPythonHandlerInALongNativeCallKeepsItsLease`, and `PythonStandbyTest`, whose `aFrozenProgramKeepsItsLeaseWhileBlocked` is expected to fail.

This entry also covers the find `python-native-call-loses-lease`.
