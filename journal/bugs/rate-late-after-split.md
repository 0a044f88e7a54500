# After a split, an idle rate of one a second holds a job for two seconds

**Open. Found by** the model with disasters, at seed 88015000179. It needs no fault.

**How it shows.** A split gives a queue a new issuer. Its first job started 2.0 s after it was polled for, though the last had started 6.7 s before that poll.

**Cause.** The issuer [leaves room for late starts](overtaken-issuer-forgets-starts.md) unless the horizon passed two seconds ago. An issuer of another shard may go on until it is counted, so the wait begins only with the first request.

**Considered, not built.**

- Counting from the horizon, once that has passed. It would mend that seed but not the test, and leaves less slack for clocks that differ.
- Asking the parent's issuer, as [after a handover](rate-late-after-hand-back.md). That one has not stopped, and may still stand in.

**Test.** `ScriptsTest.aRateThatHasBeenIdleSinceASplitHoldsNoJob` is expected to fail.
