# A limited tenant counted as a type of its own

**Found by** an independent, model-run test of tenants' limits, at c77f1a693.

**How it showed.** In each case nobody reached the limit.

- With 300 limited tenants, one slow type made a healthy one wait 31 s at the median.
- With 100, an outage of 30 s charged 2,359 of 3,000 jobs an attempt, where about 100 are charged without limits.
- One limited tenant's low jobs took half of the starts from other tenants' high ones.

**Cause.** A limited tenant has a record of its own at the dispatcher, for its permits and pulls. That record also had its own breaker, its own strikes and its own place among the types.

**Fix.** A type's records share its breaker, and in each pool one `TypeDemand`, which is all that the controller sees. `ClaimTurns` orders them as a record orders its jobs: by priority, and then by tenant. The common record has a turn for each tenant whose jobs it holds.
A record that lacks a permit leaves the line and keeps its turn. Otherwise its permit would lapse again on the way to the front.

**A wrong first try.** The records that stood in line when the shared breaker opened were never offered again, so 576 of 3,000 jobs had started 10 s after the outage. All are now offered when it opens.

**Cost.** A limited tenant's slow or failing jobs now count against its type, as any tenant's do. A type with no limited tenant has one more small object in each pool. No speed was measured.

**Left.** The common record holds the jobs of only about a dozen tenants where slots are few, so a limited tenant can still get more than an even share.

**Test.** `LimitedTenantsTest`.
