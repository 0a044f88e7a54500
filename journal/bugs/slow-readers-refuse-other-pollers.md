# A few slow workers got other queues' replies refused

**Found by** an independent, model-run test of the HTTP interface. Four workers read replies of 8 MB at 500 KB/s. An idle worker of another queue got 503 for its jobs of 100 KB, and 24 of 30 waited over a second.

**Cause.** Unsent replies had one budget, which a reply of any size could overdraw. While it was overdrawn, every poll's or GET's reply of over 64 KiB was refused.

**Fix.** Such a reply now waits in the temporary file that slow senders' bodies use, and is sent from there in pieces. Replies have 256 MiB of it, and each may take an eighth of what is left, so large ones cannot shut out small ones.
Polls, receives and listings are cut to fit, down to one job.

**Not taken.** A share of memory for small replies would help jobs of 100 KB, but not a fast worker whose jobs are as large as the slow ones'.

**Cost.** Up to 256 MiB more in the temporary directory, written and read on the event loop, and only while the memory is full. The refusal remains where that directory cannot be written,
and for jobs of 1 MB once slow readers hold some 248 MiB of the file.

**Tests.** `HttpServerTest.aReaderThatHoldsAllTheMemoryForRepliesGetsNoOtherRefused` and the three after it.
