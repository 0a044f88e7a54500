# Measuring other queues fairly

"Twice the best peer" means nothing if the peer is set up badly. This entry records how the harness in `peers/` came to its settings. All runs are on one
32-core VM with one disk under all three replicas, with payloads of 2 to 8 KB. Raw output is in `peers/results/`.

## The first survey

Runs of 6 to 10 s, mostly one each. "In limits" is p99 enqueue within 25 ms and p99 delivery within 100 ms.

| Peer, with fsync | Queues | Flat out, jobs/s | In limits | With 4,000 queues, flat out |
|---|---|---|---|---|
| Kafka 4.4 share groups | 6 | 76,400 | 20,000 | 2,700 |
| Valkey 9.1 streams | 96 | 56,400 | 9,400 | 21,200 |
| RabbitMQ 4.2 quorum queues | 12 | 33,100 | 5,500 | 13,500 |

NATS 2.9 cannot fsync each write, so it does not count. Kafka on a few topics is the one to beat, though it then offers no isolation between types.
Tidewater is run with 4,000 types all the same.

## Longer runs

The survey's driver kept a latency for each job, and stopped at a million jobs: under 5 s at the rates we aim for, which measures a burst into the page cache.
It now keeps two bits a job and a histogram. That exposed the next limit: Kafka keeps finished jobs, and 30 s flat out is over 40 GB. Its flat-out run
therefore keeps 200 MB a topic and deletes the rest as it goes, as Tidewater reclaims space too.

## Tuning Kafka

Flat out with fsync, 10 s after a warm-up unless noted. The machine was compiling at times, so differences under 30% are weak evidence.

| Topics | In flight | Linger, ms | Batch | Other | Jobs/s | CPU, us a job |
|---|---|---|---|---|---|---|
| 6 | 5 | 2 | 1 MB | The survey's best clients | 48,300 | 208 |
| 6 | 5 | 10 | 1 MB | | 47,600 | 198 |
| 12 | 5 | 5 | 1 MB | | 70,500 | 181 |
| 24 | 5 | 2 | 1 MB | | 76,000 | 184 |
| 12 | 2 | 5 | 1 MB | | 78,900 | 153 |
| 12 | 2 | 5 | 1 MB | 30 s | 86,300 | 112 |
| 18 | 2 | 5 | 2 MB | 8 fetchers, 16 MB fetches | 73,600 | 143 |
| 12 | 1 | 5 | 4 MB | 8 fetchers, 16 MB fetches | **97,700** | 109 |

The first guess, to reuse the survey's best client settings, gave 48,300 where the survey had 76,400 (with 512 KB batches and larger heaps). With `flush.messages=1` Kafka syncs once
for each appended batch and partition, and what helped fits that: fewer and larger batches, on enough partitions to overlap their syncs. The last row is what `side-by-side.sh` uses. It raises
the bar for "twice the best peer" from about 150,000 jobs/s to about 195,000, against a bare floor of 238,000 measured minutes before.

Large batches are bad for latency, so Kafka gets a second configuration for its fixed-rate steps: the survey's 6 topics with 1 ms of linger. At 45,000 jobs/s no
setting tried met the limits; CPU was 190 to 280 us a job. With deletion switched on, p99 was 400 to 600 ms even at 20,000 jobs/s, where the survey had met 25 ms. We
did not separate deletion from other load on the machine as the cause, and gave Kafka the benefit: its fixed-rate steps delete nothing.

## With the new fast path

One sitting on an idle 32-core machine, at 9ae42abfd, in steps of 30 s. Kafka did 61,100 jobs/s flat out, at 70 µs a job. In its warm-up of 5 s it had done 102,700.

| Times Kafka | Jobs/s | Enqueue p99, delivery p99, ms | µs a job |
|---|---|---|---|
| 1.5 | 91,700 | 8.1, 14.9 | 54 |
| 2 | 122,300 | 17.6, 24.2 | 45 |
| 2.5 | **Fell behind,** at 127,900 | | 39 |

The servers then used five cores, so the limit is probably the disk. Two synced copies of 153,000 payloads a second are 1.56 GB/s. Another such machine rewrote a small ring at 1.4 to 1.7 GB/s, and wrote new blocks at 1.0 or less.
Flat out on a third, busy one, Tidewater wrote 2.5 to 2.9 bytes a payload byte, or 1.5 to 2.0 GB/s. Keeping that at two when the disk is full is the only gain left, and is worth a quarter or more.
