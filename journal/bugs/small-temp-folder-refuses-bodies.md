# A small temporary folder refused a large batch for ever

**Found by** following a lead from a model's reading, on a real node. With a folder of 12 MB, a batch of 16 MB got 503 five times of five. With 8 MB it was saved, as the body never got as far as the file.

**Cause.** A write that failed after the body had moved ended the request, and each new try went the same way.

**Fix.** The body waits for memory, comes back there, and goes on.

**Test.** `HttpServerTest.hugeBodiesArriveWholeHoweverSmallTheTemporaryFolderIs`.
