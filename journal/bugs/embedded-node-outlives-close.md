# An embedded node outlived `close()` on an interrupted thread

**Found by** reading, in an independent, model-run test of the clients. A test framework interrupts a test that times out, and then closes its resources.

**Cause.** Closing the client threw at its first wait, so the node was never stopped, nor its folder deleted.

**Fix.** `close` puts the interrupt aside until it is done.

**Test.** `ClosingTest`.
