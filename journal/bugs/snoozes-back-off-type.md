# A few snoozes backed a healthy type off

**Found by** an independent, model-run test that checks a record of clients' requests.

**How it showed.** A poller snoozed six late jobs after half a second each. The type's only due job then waited 30 s beside that poller, as `backed_off`.

**Cause.** The slot controller was told only whether a run had completed, and took every other slow end for a call that timed out. Cancellations, purges and permanent failures did the same, from any kind of worker.

**Fix.** Only a completion, an ordinary failure or an expired lease tells of a downstream's load.

**Cost.** A handler that answers a timeout with a snooze or a permanent failure is no longer backed off for it.

**Test.** `FalseOverloadTest`. A snooze, a permanent failure and a cancellation all failed before.
