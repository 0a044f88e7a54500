# Slow readers of large replies killed a small node

**Found by** an independent, model-run test of the HTTP interface.

**How it showed.** 400 callers each asked a node of 512 MB for a job of 1 MB, and read the reply eight seconds late. The node ran out of heap.

**Cause.** A reply's bytes went to the temporary file, but its listener and its exchange kept the `Response`, and so the job. The action that gives undelivered jobs back held their payloads too.

**Fix.** `ReplyWriter` drops the response once it is rendered. That action holds only leases, for SQS as well.

**Test.** `HttpServerTest.anUnreadReplyDoesNotHoldWhatItWasMadeFrom`.
