# An extension cut a long lease short once its dispatcher had died

**Found by** an independent, model-run test of leases, on real nodes.

**How it showed.** An HTTP worker renewed a lease of ten minutes without naming a length. After a node's crash the same request gave the policy's 2 s, and 4 of 12 running jobs went to another worker.

**Cause.** A dispatcher's default was the lease's own length. The shard did not know that, and took the policy's.

**Fix.** The dispatcher names the length when it records a lease, and from cluster format 4 the status keeps it. Where it is not known, such an extension never brings the end forward.
That rule alone would not do, as the lease would then never be renewed by more than the policy's length.

**Cost.** About six bytes in the status of a recorded lease.

**Test.** `LeaseLengthTest`.
