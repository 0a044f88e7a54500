# A healthy type that fell behind stayed behind

**Found by** an independent, model-run trace of the long waits in [the hour on 27 servers](../many-machines.md#the-whole-hour), at c77f1a693.

**How it showed.** In a brownout, on three nodes that lost half of their CPU to neighbours, 24 healthy types were paused for a minute. From 45 to 85 s later one still waited 40 to 61 s, beside free slots. That this caused the hour's 11 minutes is a guess.

**Cause.** Four rules each held a type's lateness against it.

- The dispatcher's lag counted as run time, so a late type seemed slowed. One ordinary failure then put it under the slow types' limit. It left only by catching up, or by a parole whose term doubled without a cap.
- Its pulls waited behind the drain's meter, with the slow types' backlog.
- Once 6 s late it was kept out of the reserve that had grown for its sake, and so to an eighth of the pool. `LongBrownoutTest` found that.
- Leases that ended in a stall of the nodes passed for a downstream's timeouts, so that an overload was "found".

**Fix.** [The design](../judging-by-present-runs.md) has the rules, the figures and the cost.

**Tests.** `LateHealthyTypeTest`, `StallTest` and `HealthyPullTest`, each of which fails without it. On 27 nodes [a wait remains](late-type-waits-at-a-few-dispatchers.md).
