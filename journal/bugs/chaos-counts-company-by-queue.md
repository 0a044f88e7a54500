# `chaos` did not know that another queue's lease can spare a job

**How it showed.** `attempts` broke once in one run. That history was not kept, and a second run of the seed did not repeat it in 88,674 cases. So this cause is from reading.

**Cause.** Since [poller-without-header](poller-without-header.md), a poller's leases count together across queues, as the manual says. The check still looked only at the job's own queue, and the load polls several from one address.

**Fix.** The check allows either cost where another queue's lease may have been open and would have run out within the lost one's length. What must be spared is unchanged.

**Test.** In `FeatureCases`: "another queue's lease that is far from running out spares a job that hangs".
