# A lease that ran out while it was being recorded passed a slow rate

**Found by** an independent, model-run test of eac23ce0. It came with [the fix for cut links](cut-link-uses-up-slow-start.md), in 38c2800c. 0.3.0 does not have it.

**How it shows.** Under a rate of one an hour, a poller with leases of 100 ms ran six jobs in 5 s. There was no fault.

**Cause.** The lease ran out while its worker waited for the record, so the dispatcher gave the start back. The shard's verdict then came, and told the worker to start.

**Fix.** A lease that runs out while its worker awaits that verdict uses its start. Refusing the worker would also keep the rate, but a job whose leases are shorter than a commit might then never run.

**Cost.** That start counts even if the verdict is a refusal, or never comes.

**Test.** `UnusedStartTest.soHasOneWhoseLeaseRanOutWhileItWasBeingRecorded`. Without the fix, a second start follows at once.
