# Under a rate and a concurrency, a short stall let too many jobs start in a second

**Found by** an independent, model-run test of limits.

**How it showed.** In the simulator, each node in turn stood still for 150 or 400 ms. Under a rate of 40 and a concurrency of 100, up to 44 jobs started in a second.

**Cause.** A start was counted from its lease. But a job under a concurrency starts only once that lease is recorded, so those that a stalled shard had held up came on top of the next second's.

**Fix.** A dispatcher reports such a start as still in hand until the lease is recorded or over, and the issuer counts it for a second from then.

**Cost.** Under both limits, each second's worth of starts takes one commit longer.

**Test.** Two cases of `LimitFailoverTest.startsThatWaitForTheRecordsOfTheirLeasesDoNotBunchPastTheRate` failed before.

**A second cause.** A change of timing elsewhere made the same test see 41 starts. A worker asks for several leases to be recorded in one request, and the reply waits for the slowest shard. A lease that a healthy shard had recorded counted as started from then, though its worker heard over 50 ms later. The start now stays in hand until the reply leaves. Of 18 runs with other seeds and stalls, 3 failed before and none after. A rate of under one a second still counts its start from the record.
