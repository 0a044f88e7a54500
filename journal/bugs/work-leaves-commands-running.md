# `work` exited on `wrong_cluster` and left its commands running

**Found by** an independent, model-run attempt to break [the fix that stops such workers](java-client-outlives-its-cluster.md). Four commands ran on past their `max_run_ms`.

**Cause.** A worker that was turned away said at once that it had stopped, with its handlers still running, and the process ended before they were told.

**Fix.** Such a worker interrupts its handlers, whose leases are lost, and gives them two seconds to end before it stops.

**Test.** `ReplacedClusterTest`.
