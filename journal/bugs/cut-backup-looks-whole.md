# Over HTTP/1.0, a backup that was cut short looked whole

**Found by** following a lead from a model's reading, on a real node. It was killed 19 MB into a backup of over 30 MB, and `curl --http1.0` exited 0. Some proxies speak that version by default.

**Cause.** HTTP/1.0 has no chunks, so a body of unknown length ends with its connection, whatever ended that.

**Fix.** Such a request gets 505.

**Rejected.** Resetting the connection on a failure, since a proxy may pass that on as an ordinary end.

**Cost.** A proxy in front of a backup must speak HTTP/1.1.

**Test.** `HttpServerTest.aLongReplyIsRefusedToACallerThatCouldNotTellIfItWereCutShort`.
