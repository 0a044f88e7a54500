# A lease ran out while its renewal was being recorded

**Found by** simulator seed 843000080 at 315969578, and then on real nodes by an independent, model-run test with slow disks.

**How it showed.** Syncs took 1.2 s, under leases of 1 s. The worker was told `ok`, its next renewal was stale, and all 12 jobs started again beside their running copies.

**Cause.** An extension counts from when the dispatcher takes it, but is answered only once it is recorded. A worker has one renewal open at a time. So a commit that took longer than the lease ended it.

**Fix.** A lease does not run out while its worker awaits a renewal's answer, and has at least half of the renewed length left when that comes. Counting every renewal from its answer would have done too, but makes each lease outlast its record.

**A first try** kept the lease only until its own shard's verdict. The script then failed in five runs of seven: one answer covers leases of several shards, and in the traced run it left 1.2 s after that verdict.

**Cost.** The job of a worker that dies with a renewal open runs again later, by up to that commit and half a lease.

**Test.** `SlowRenewalTest`.
