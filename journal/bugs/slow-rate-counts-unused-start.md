# A slow rate charged a start that no job used

**Found by** an independent, model-run attempt to break [exact rates](rate-is-passed.md), which caused it. It was never released.

**How it showed.** An hourly job waited some seconds for a shared slot. After a restart no job of its type started, though none ever had.
And once 140 hourly types of a queue had each started a job, a restart held back a new type's first job too.

**Cause.** A start was logged as soon as a job waited for it, and nothing took that back. Starts were logged whole with the queue's horizon, so past 128 one time stood for all.

**Fix.** A start is logged only for a job that has its slot and its worker. The dispatcher leases the job and claims the start, and records the lease only once most shards have logged the claim. Workers already wait for that record under a concurrency.

- Each request says which of the dispatcher's claims went unused. Any issuer then takes such a start back, in the log too.
- Each limit's last start is logged by itself, and read from most shards when an issuer first needs it. Horizons no longer carry starts, and `Succession` is gone.
- A split's child logs its fences in as many entries as they need. They had to fit in one.

**Rejected.** Logging the start once a slot is free, but before the lease. A backlog that shares the limit or the workers would take the slot meanwhile.

**Wrong guess.** That a claim could be given up after a second, and wait behind the first reads of other limits. Of 40,000 slow types on a busy machine, 306 then ran a job. Claims now go first and last 5 s.

**Cost.** Each such job waits for two commits after its lease, and an issuer reads once for each limit. A start can come 2.5 s late after a failover or an idle minute.
Every replica keeps the last start of each slow rate that is waiting, and writes them with each checkpoint. Their bound of 100,000 is now the cluster's, where it was each issuer's.

**What remains.** Tens of thousands of slow types that all have a job at once get through more slowly than before. On three cores that a test run shared, 6,943 of 40,000 had run after about half a minute,
and one job of another queue waited 7.4 s. Before this fix all ran under that load, and without the load all still do. Each was one run. The cause is not traced, and there is no test yet.
In the simulated world, with disks that take 50 ms, 5,000 such types all started in 4.3 s and 20,000 in 30 s. With no rate, 5,000 took 1.8 s. That is one seed, and too slow to run as a test.
Slower disks do not make a small test of it. At 200 ms, 300 types took about twice as long as with no rate on four seeds, and 4,000 three times as long on one, which their extra commits may explain. On three other seeds the queue moved, which the probe did not follow.
2,000 types took 10.6 s against 1.2, with 50 records refused, but 4.8 s against 1.6 when the same jobs were enqueued in other batches. A test would only have pinned that luck.
If a dispatcher dies between a claim and its job's start, that start counts. Nothing can tell it from one whose job began just before.

**Tests.** `UnusedStartTest`, of which five cases failed before. `SilentShardLimitTest.norDoPartitionsAndCrashesLetASlowRateBePassed` guards the rate, and `LoggedStartsTest` the shard's part.
