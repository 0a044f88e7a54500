# A node could outlive one of its threads or repeated tasks

**Found by** a model's reading, in a search for the mistake of the Python worker that stopped renewing. No run has shown it, and no way to make these throw is known.

**Cause.** An uncaught exception ends a node, but Netty catches two kinds. An I/O thread whose round throws just ends, with its sockets and any state machine that it hosts. A repeated task that throws is never run again.
The gateway has three: it closes the clients of removed tokens, notices stalls, and reviews its loops.

**Fix.** `Uncaught` gives both kinds to the thread's handler, which ends a node. In an application, which may have no handler, the failure is printed and the thread or task goes on.

**Checked and left.** The state machines' loops and the disk pools already end the node. A timer of one connection affects only that connection.

**Test.** `UncaughtTest`. Its I/O thread died in silence before the fix.
