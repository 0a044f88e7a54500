# Under `Thread.abort_on_exception`, a node's death ended a Ruby process

**Found by** a model-run check of what the clients assume of other software.

**How it showed.** A worker's node was killed during a poll, and the process exited with `EOFError`.

**Cause.** A network error ended the thread of the exchange, and was collected by `join`. That setting also raises it in the main thread.

**Fix.** The thread gives the error as its value.

**Test.** Every Ruby program of the conformance tests now runs under that setting.

**Cost.** None.
