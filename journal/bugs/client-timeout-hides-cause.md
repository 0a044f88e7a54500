# The Node.js and Python clients hid why an enqueue timed out

**Found by** an independent, model-run test of the clients and connectors. With a bad certificate, Node.js said only "no try had a definite answer in time".

**Cause.** A job whose time ran out between two tries got that fixed text. Python did the same for any trouble after it had connected.

**Fix.** The message ends with what became of the last try.

**Test.** `HttpProducersTest.anEnqueueThatRunsOutOfTimeNamesTheLastTrouble`.
