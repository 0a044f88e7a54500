# A Python enqueue after `fork()` hung

A lead from an independent, model-run test of the clients. The child had the client but none of its threads.

A client that finds itself in another process now makes new threads, connections and a new sender. With the parent's sender, the child's jobs would have passed for resends and been dropped.
It goes by the process ID, as servers that fork in C need not run Python's hooks. `HttpProducersTest.aClientWorksOnBothSidesOfAFork` shows it.
