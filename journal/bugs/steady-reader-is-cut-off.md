# A backup that was read steadily at 80 KB/s was cut off

**Found by** an independent, model-run test of the HTTP interface.

**Cause.** The node saw a reader's progress only when it could write again, which Linux allows once a third of a send buffer of up to 4 MB is free. A reader under about 130 KB/s looked stopped.

**Fix.** The HTTP port keeps at most 128 KiB unsent in the kernel. TCP itself tells of a reader's progress only in steps, so the manual now gives the amount.

**Cost.** A large reply takes more writes. That was not measured.

**Test.** `HttpServerTest.aSlowReaderThatNeverStopsGetsItsWholeReply`.
