# Open: handlers that keep the interpreter busy lose their leases

**Found by** an independent, model-run test of the clients. A Python handler held the interpreter's lock in a native call for 10 s, under a lease of 4 s, and its job ran twice.
A model's reading added Node.js handlers that each block briefly after an `await`, and resume together.

**Cause.** Renewals are sent by the same interpreter, or event loop. Neither client gets a turn in between, so a fix must renew from outside it.

**No fix was built.** These were weighed on paper.

| Option | What stands in the way |
|---|---|
| A second Python process that renews | An `ssl.SSLContext` cannot be passed to it, a frozen program has no interpreter to start, and forking a process with threads is unsafe. It must also stop renewing while its parent is paused |
| A Node.js worker thread that renews | It needs a module of its own, which bundlers drop, and must tell each run what it has renewed. This one looks feasible |
| The node renews while a connection stays open | A paused or hung worker would keep its jobs |

**Until then,** give such types a lease of three times the longest block, or do the work in a child process.

**Tests,** expected to fail: `ConformanceTest.aPythonHandlerInALongNativeCallKeepsItsLease` and `.nodeHandlersThatResumeTogetherAndBlockKeepTheirLeases`.
