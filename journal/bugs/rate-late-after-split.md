# After a split, an idle rate of one a second holds a job for two seconds

**Open. Found by** the model with disasters, at seed 88015000179. It needs no fault.

**How it shows.** A split gives a queue a new issuer. Its first job started 2.0 s after it was polled for, though the last had started 6.7 s before that poll.

**Cause.** The issuer [leaves room for late starts](overtaken-issuer-forgets-starts.md) unless the horizon passed two seconds ago. An issuer of another shard may go on until it is counted, so the wait begins only with the first request.

**With no earlier rate.** Script 88028004921 set a queue's first rate after a split, and the first permit came 2.0 s after the first request. A lease under a concurrency had left a horizon 40 s ahead, and a horizon does not say which kind of limit it served. Without that concurrency the rate holds nothing.

**Considered, not built.**

- Counting from the horizon, once that has passed. It would mend the first seed but not the tests, and leaves less slack for clocks that differ.
- Asking the parent's issuer, as [after a handover](rate-late-after-hand-back.md). That one has not stopped, and may still stand in.

**Test.** `ScriptsTest.aRateThatHasBeenIdleSinceASplitHoldsNoJob` and `norDoesAQueuesFirstRateIfItHadAConcurrencyBeforeTheSplit` are expected to fail.

By its steps alone, model script 88041010602 shows this too: a snoozed job under a rate of 1 is late after a split. It also fails at c47a851a.
