# Measuring scale

The figures are in [docs/performance.md](../docs/performance.md#scale).

## The plan, and why it did not run

Four tests were to run side by side on separate machines: 1,000 processes on 33, a scaled brownout on 3 and on 30, 144 million jobs on 6, and a
resize on 12. Three requests for machines, ten minutes apart, for 112, 26 and 4, were all turned down. So nothing is known of what only a real
network shows: the cost of a packet for each job when 3,000 producers share no batch, the rate per core of a wide queue, and repair at depth.

The preparation left one change. `bench depth` could only fill a cluster of its own, where three copies share one disk. It now takes `--servers`,
and `--hold` leaves time to kill a node at full depth. That has been run with 2,000 jobs only.

## What stood in

**Simulated time.** `LargeClusterTest` has empty shards, so no job had ever crossed 1,000 nodes. `ZoneLossTest` runs whole nodes, and cuts the power
of the zone that holds the queue's dispatcher. It found no fault. Enqueue p99 over the run was 307 ms among 1,000 nodes and 2 to 64 ms among 30, while the
longest enqueue grew much less (427 to 557 ms among 30). Why more jobs wait in the large cluster was not looked into.

**A hundred processes on one machine** ([many-nodes.patch](many-nodes.patch)), which was overloaded throughout.

- An idle node cost no more among 100 than among 10, but over 3% of a core in both. The JVMs were under a minute old, so some of that may be the
  compiler. It was not split by thread, nor read again later.
- Workers finished only 470 to 1,700 of 2,000 jobs a second from 4 s to 10 s, so waits grew to 7 s before any fault. They were catching up when the zone was
  killed, and in the last four seconds 67 nodes kept every wait under 60 ms. A hundred cold JVMs on busy cores would explain that, but it is a guess:
  repeat it on a quiet machine, with a longer lead-in.

**The resize, again on real processes.** This was the first real run since the changes at the end of [placement.md](placement.md). Enqueue p99 fell from
152-698 ms to 88.5, on a load that also differed, so the gain cannot be credited to them. In the seconds sampled, the slowest enqueue was 5 to 29 ms while the cluster
kept its size, and 55 to 405 ms while it changed. The protocols alone cause a p99 of at most 21 ms. Nine JVMs that start on the same cores and
disk, and take traffic before they are compiled, are the suspects for the rest; separate machines would tell those two apart.
