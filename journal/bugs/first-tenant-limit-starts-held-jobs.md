# A tenant's first concurrency does not recheck late deliveries

**Open. Found by** an independent, model-run test of this release's fixes, on real processes.

Packets to a Java worker are dropped for 3 s. Meanwhile five jobs of a tenant with no limit are leased to it, and the tenant gets a concurrency of 1. All five started together, 1.6 to 1.9 s after that was confirmed.
A type's first concurrency, and a tenant's that goes from 5 to 1, start them one at a time. After a tenant's pause all five started too, which E5 allows.

**Cause,** from reading. `Leases.isConcurrencyLowered` takes the limits from `lease.type().laneName()`. A lease from before the tenant's first limit is of the common record, whose name has no tenant.

**0.5.0** has no recheck at all; this script was not run on it. The fix is incomplete.

**Test.** None yet, and no fix was tried.
