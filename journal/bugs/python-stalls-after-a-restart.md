# After a rolling restart, a Python enqueue took most of a minute

**Found by** an independent, model-run test of the clients, on real processes.

**How it showed.** 64 threads had shared a client. With every node ready again, the next enqueue took 46 to 49 s.

**Cause.** Kept connections were used unchecked. Each dead one counted as a failed try, with a pause of up to 2 s.

**Fix.** A kept connection is checked for its end before it is used. In both Python and Node.js, a connection that breaks takes the idle ones along, since a lost machine closes none.

**Test.** `HttpMishapsTest.connectionsThatARestartHasClosedCostNoTries`.
