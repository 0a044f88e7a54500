# A crash suspect stopped its worker's other queues

**Found by** `chaos` on separate machines, whose rule `prompt` failed on four clusters of five, and then by an independent, model-run test on one machine.

**How it showed.** With two suspects in one queue, five other queues of the same Java client got nothing for 7.8 s.

**Cause.** A worker's whole connection was emptied for a suspect, and held for it.

**Fix.** [No worker is emptied any more](../suspects-apart.md), which also has the cost.

**Test.** `CrashSuspectsTest.noOtherJobWaitsForAWorkerThatRunsSuspects`.
