# What a lightly loaded node costs

## The problem

Most clusters carry far less than 45,000 jobs a second. The aim was to halve what a node costs at 400 to 1,600 a second, and to keep its latency. **It is missed.** The beat of 2 ms was [taken up later](beat-by-need.md#light-load).

## The measurement

`steady.json` at scales 0.0267 and 0.107, on three nodes of 18d105af that were told of two cores. Four such clusters ran at once, each on eight cores of an otherwise idle machine, with one disk. One run each.

| Jobs/s a node | Seconds | Cores a node | µs a job | The log's loop; its writer; the compiler | Wake-ups of the loop; the writer | Enqueue p50, p99, ms |
|---|---|---|---|---|---|---|
| 400 | 2 to 60 | 0.58 | 1,606 | 802; 476; 212 | 5.8; 11.7 | 3.1, 7.6 |
| 400 | 170 to 200 | 0.50 | 1,257 | 703; 445; 24 | 5.8; 11.6 | 3.0, 5.8 |
| 1,600 | 2 to 60 | 0.56 | 381 | 205; 87; 55 | 1.1; 2.0 | 3.7, 9.2 |
| 1,600 | 170 to 200 | 0.45 | 280 | 179; 69; 5 | 1.0; 1.6 | 3.4, 7.1 |

Told of 32 cores, they cost the same to within 4%. At 150 jobs a second a young node still used 0.47 of a core.

**The cost follows entries, not jobs.** At 400 a second there is no beat, so nearly every job is an entry, with a sync on three nodes and six rounds. At 1,600 a beat of 2 ms makes about as many entries.
In a profile at 400, the writer had 33% of the samples, sockets 13%, and waiting for and waking threads 11% more. The loop's own code had a third, and no method in it had over 0.3%: each round finds cold caches. Ticks were 3%.

## What was tried

[The patch](light-load-experiments.patch) has all three. At 400 jobs a second, from 30 to 60 s, one run each. A blank row divides two machines.

| | µs a job | Enqueue p50, p99, ms | Wait p50, p99, ms |
|---|---|---|---|
| As it is | 1,343 | 2.7, 7.1 | 4.6, 10.2 |
| A beat of 1 ms | 1,170 | 3.1, 8.2 | 5.0, 11.0 |
| Of 2 ms | 965 | 3.3, 8.4 | 4.8, 10.8 |
| Of 4 ms | 830 | 4.7, 11.0 | 6.1, 13.1 |
| No beat, and new segments filled with zeros first | 1,347 | 2.0, 6.4 | 3.9, 9.8 |
| | | | |
| As it is | 1,414 | 2.6, 6.0 | 4.5, 8.9 |
| The spare follower trails without a beat | 1,279 | 2.8, 7.5 | 4.8, 10.2 |

We thought that the zeros could pay for the beat of 2 ms, since a sync then writes no inode. But every node gets that gain once its log has come round, after some minutes, so it would only have hidden the beat's cost from a short benchmark.

## The limit

An answer within 3 ms means that a job cannot wait for company at this rate. It then needs two syncs and five rounds, where it now has nearly three and six, so the limit for this design is about three quarters of today's cost.
Even a beat of 4 ms gives only 0.62. Half needs a wait of several milliseconds, or a round that runs on warm caches.

The beat of 2 ms is the best bargain: 28% for 0.6 ms, of which a job's start sees 0.2. It needs only lower values of `NodePace`'s `CLIENTS_MIN` and `READS_PER_SECOND_MIN`, and a lower ceiling for so few reads.
We left it because a node that uses half a core is short of nothing. Take it if many small nodes must share machines.
