# After a rolling restart, a Python enqueue took most of a minute

**Found by** an independent, model-run test of the clients, on real processes.

**How it showed.** 64 threads had shared a client. With every node ready again, the next enqueue took 46 to 49 s.

**Cause.** Kept connections were used unchecked. Each dead one counted as a failed try, with a pause of up to 2 s.

**Fix.** A kept connection is checked for its end before it is used. In both Python and Node.js, a connection that breaks takes the idle ones along, since a lost machine closes none.

**Test.** `HttpMishapsTest.connectionsThatARestartHasClosedCostNoTries`.

**The reproduction was replaced.** It demanded that the client had moved through all three nodes, which the fixed one has no reason to do. A second model, which had not made that change, checked it.
Merely dropping the demand leaves nothing to show that the last enqueue meets dead connections. So the replacement demands at least 16 kept connections to each node that it restarts, and that the client ends at a restarted node. Its load and its limit of 3 s are unchanged.

| The last enqueue, in one run each | Without the demand | With the new ones |
|---|---|---|
| Fixed | 0.1 s | 0.2 s |
| 0.3.0 | 53 s | 50 s |
| 0.3.0, with one thread | 0.2 s | Not run |
| Both halves of the fix taken out | 51 s | Not run |
| Only the check before use taken out | 0.2 s | Not run |
