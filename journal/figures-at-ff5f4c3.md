# The figures at ff5f4c3

This was the performance page of the release at commit ff5f4c3. It has every run made up to then, each with its own commit. [docs/performance.md](../docs/reference/performance.md) has the present figures.

Every figure is from 32-core AMD EPYC virtual machines with one virtual disk, which three nodes and the load generator share over loopback.
Durability is at its defaults, and every job is checked off. Like runs differ by 30% or more. Sections measured on separate machines say so.

## Against Kafka

`peers/bin/side-by-side.sh`: 30 s steps of 2 to 8 KB random payloads, with fsync and three replicas. Tidewater has 4,000 Zipf types, and Kafka share
groups have 12 topics flat out and 6 at the fixed rate. "In limits" is p99 enqueue within 25 ms and p99 delivery within 100 ms.

| One sitting, at commit a8bcca3 | Tidewater | Kafka | Bare replication |
|---|---|---|---|
| Flat out, jobs/s | 191,100 | 72,700 | 123,800 |
| Highest rate tried, which for Tidewater is twice Kafka's flat out | 145,500, in limits: p99 14 and 16 ms | Missed the limits at 45,000 | |
| Enqueue p99 at 45,000/s | 7.6 ms | Fell behind | |
| Server CPU a job at 45,000/s | 130 µs | 194 µs | 30 µs |
| Server CPU a job flat out | 46 µs | 91 µs | 12 µs |
| Bytes written a payload byte, all replicas | 2.1 | 3.0 | |

Flat out that is 2.6 times Kafka, and in limits **twice**. It beats bare replication because most jobs [finish before their third copy](../docs/internals/architecture.md#the-log-tier) is written.
**CPU is two thirds of Kafka's, and the aim is a third.** The machine was slow in this sitting: Kafka has done 94,000 on others, and Tidewater 272,000 earlier on this one.

**Ten minutes at 150,000 jobs/s (`-Dsecs=600`) missed the limits.** It kept the rate, and none of 90 million jobs was lost or repeated, but enqueue p99 was 1.2 s and the longest 6.1 s.
The cause is not known; flat out, in its warm-up, the machine gave only 142,000.

## The workloads

`./tidewater bench workloads/NAME.json --scale K --seed N`, with a new seed each, on an otherwise idle machine. No run lost a job. Times are in ms.

| Workload, scale | Commit | Verdict | Enqueue p99; the limit is 25 | p99.9; the limit is 100 | CPU a job, µs |
|---|---|---|---|---|---|
| `steady`, 1 | a8bcca3 | Passed; **the aims are 5 ms and 90 µs** | 10 | 14 | 173 |
| `steady`, 2 | a8bcca3 | Passed | 19 | 27 | 126 |
| `brownout`, 1 | a8bcca3 | Passed | 17 | 26 | 160 |
| `brownout`, 1, with `--memory 1536MiB` and each node in a cgroup of 2 GB; 24 cores | ca6883e | Passed, narrowly | 24.5 | 83 | 126 |
| `brownout`, 1.25, three runs | 70fa5d9 | **Failed** on enqueues alone | **3,159, 3,069, 6,239** | **5,186, 4,821, 8,016** | 134, 141, 144 |
| `brownout-short`, 1.25 | 04a3217 | Passed | 21 | 56 | 145 |
| `brownout-short`, 1.5 | 04a3217 | **Failed** on enqueues alone | **115** | **187** | 150 |
| `brownout-short`, 2 | 04a3217 | **Failed** | **2,490** | **3,080** | 133 |

**The aim of scale 2 for `brownout.json` is missed.** At 1.25, enqueues fall seconds behind late in the second slowdown or just after it, probably because spilling to the one shared disk cannot keep up.
The short copy fails later, [as its backlog starts to drain](drain-onset.md). CPU a job differs by up to 1.7 times with the machine's neighbours.

Against [the first working version](first-working.md), alternately, on `brownout-short.json` at scale 1:

| | Limit | a8bcca3, three runs; all passed | 3f843b5, three runs; the first is void and the others failed |
|---|---|---|---|
| Enqueue p99 | 25 | 17, 17, 20 | 1,539, 433, 104 |
| Enqueue p99.9 | 100 | 27, 28, 34 | 2,392, 738, 168 |
| Healthy types' p99 wait while the database is slow | 100 | 19, 17, 21 | 2,260, 71, 84 |
| The worst healthy type's p99 wait | 1,000 | 53, 92, 45 | 3,244, 164, 1,025 |
| Server CPU a job, µs | | 168, 162, 172 | 195, 172, 161 |

## Other workloads

`./tidewater bench workloads/NAME.json --seed N` at scale 1 with the defaults, at commit a46ccd4; the last of several runs is at 9ffae61. Runs marked * had an 8-core virtual machine, with their data in memory.
The others had 20 cores and the disk, with other work on the remaining 12. No run lost a job. Times are p99, in ms.

| Workload | Verdict | Enqueue; the limit is 25 | Healthy types' wait | Worst type | Also |
|---|---|---|---|---|---|
| `burst` * | Passed | 17 | 18 | 109 | The campaign finished in 11.5 s of 20 |
| `deep-backlog` | Passed | 10 | | | Memory did not grow measurably. On 8 cores it **failed**, with enqueues at 141 |
| `delays` * | Passed | 13 | 17 | | 110,000 due at once finished in 9.2 s of 12 |
| `fleet-churn` * | Passed | 8.3 | 11 | | The lone worker's jobs waited 15 |
| `hot-type`, twice | **Failed** on enqueues alone | **65, 149** | 37, 45 | 124, 380 | |
| `long-jobs` * | Passed | 8.6 | 11 | | |
| `many-types`, three times | **Failed** | **166, 72, 358** | 49, 55, **456** | **4,788, 3,057, 3,486** | The limit for the worst of its 33,000 healthy types is 1,000 |
| `mixed-sizes` | Passed | 9.8 | 11 | | At 9ffae61. On 8 cores it **failed**, with enqueues at 30 |
| `repeats` * | Passed | 19 | 20 | | |
| `retry-storm` * | Passed | 19 | 30 | 106 | |
| `shifting` * | Passed | 11 | 23 | | |

`resize` is under Scale. In the first run of `many-types` the slowest enqueues came as the second backlog started to drain. Its worst type is a rare one with
[a long job of its own](starved-types.md), to judge by the model. At scale 0.4 on 8 cores `hot-type` also missed only on enqueues, at 51 ms.
With all 32 cores, at 70fa5d9, enqueues in `hot-type` took 16 ms and it met every limit. `many-types` still **failed**, with enqueues at 37 and a worst type at 3,075.

### Three servers on separate machines

Three servers and one generator, each an 8-core AMD EPYC virtual machine, at commit c5ecb3d with `--dispatch-memory 85MB`. Their network is a tunnel with a 2 ms round trip, and
it sets the scale: at 0.5 `brownout-short` fell ever further behind, with half of the servers' CPU idle. Times are in ms.

| Workload, scale | Disks | Enqueue p99 | p99.9 | Wait p99 | |
|---|---|---|---|---|---|
| `steady`, 0.3 | Uncapped | 12 | 18 | 23 | Longest wait 293 |
| `steady`, 0.3 | 3,000 operations a second | 12 | 18 | 17 | Longest wait 227 |
| `brownout-short`, 0.25 | Uncapped, just started | 24 | **200** | 14 and 65 | **206** in the last 4 s, against 100 |
| `brownout-short`, 0.25 | Uncapped | 22 | 50 | 22 and 42 | Passed |
| `brownout-short`, 0.25 | 3,000 operations a second | 11 | 15 | 12 and 20 | |

The two waits are those of healthy types while the database is slow, and in its recovery. The cap made no difference that shows above the variation between runs. One server's
clock was 58 ms ahead, so in all but the run that passed, which had `--clock-skew 70ms`, the check found that some delayed jobs started early.

### Idle workers

`./tidewater bench workloads/idle-workers.json --processes 3`, alternating with a copy that has 30 idle workers in place of 10,000, at commit 9ffae61. Three nodes and the generator share
an 8-core virtual machine, with their data in memory. **The aim of staying within 5% is missed.**

| Four runs each | 30 idle workers | 10,000 | Change in the mean |
|---|---|---|---|
| Seconds to drain 4 million jobs | 13.6, 13.8, 14.7, 14.2 | 15.7, 16.1, 16.8, 17.4 | **+17%** |
| Thousand jobs/s in the best five seconds | 405, 404, 377, 359 | 382, 383, 357, 341 | **-5.3%** |
| Server CPU a job in µs, fill included | 60.8, 61.4, 67.2, 67.0 | 65.9, 62.4, 67.8, 69.9 | +3.7% |

With 10,000 the rate dips for a second or two when the drain makes the queue widen, since every worker is then sent the new map. In a profile most of that second went to the generator,
which holds all those clients and shares the cores. On another such machine, whose speed varied, 12 million jobs took 37.8 and 23.7 s against 27.5 and 17.6 s (one more run with 10,000 took 36.1 s), so the dip may not be all of it.
Those longer runs were stopped before their jobs were checked off.

## Depth

`./tidewater bench depth --jobs 50000000`: 64-byte jobs in 4,000 types, twice, at commit c593f4b. It had 20 cores with other work on the rest, and no cap on the page cache. Every job came out once.

| Server CPU a job, µs | 50,000 waiting | 50 million waiting | Ratio; the aim is 1.2 | Jobs/s at depth |
|---|---|---|---|---|
| Enqueue | 8.4, 8.6 | 23.9, 25.9 | **2.8, 3.0** | 331,000, 274,000 |
| Repeated ID | 5.3, 5.8 | 16.4, 23.8 | **3.1, 4.1** | 345,000, 241,000 |
| Drain, just after a restart | 10.5, 11.3 | 22.2, 25.9 | **2.1, 2.3** | 564,000, 497,000 |

**All three miss the aim.** A shallow job is never spilled. A deep one is written again and indexed on every replica, and a repeat of it takes one read.
[The journal](index-blobs.md) has the profile, and runs of 20 million on another machine, with ratios from 1.0 to 2.0.

| At that depth | Measured | Aim |
|---|---|---|
| Killing and restarting every node | 6.1, 8.6 s | 10 s |
| Memory a job a replica | 1.74, 1.70 bytes | 2 |
| Disk a job a replica, besides the write-ahead log and ballast | 192 bytes, of which the job's record is about 135 | |

Memory is the growth in live heap plus anonymous memory outside the heap, so the heap that a node touches as it starts hides none of it. Fixed costs weigh more in a smaller backlog:
at 20 million it was 2.2 to 3.1 bytes. `deep-backlog.json` is too small to measure it, and read from -49 to -20.

**Large jobs.** `bench depth --payload 5KB --memory 1GB --arrivals 45000`, at the same commit, with payloads that do not compress. The drain starts just after a restart, and counts the new jobs that run too.
**The aim of 90,000 jobs/s from disk while 45,000 arrive is not shown.**

| Machine | Options | Page cache | Drained, jobs/s | Arrivals taken, jobs/s |
|---|---|---|---|---|
| 20 cores, once | `--jobs 2000000 --disk-quota 16GB` | Not capped | 147,900 | **36,000** |
| 8 cores, twice | `--jobs 1000000 --disk-quota 8GB` | One cgroup of 6 GB for the nodes and the generator, against 15 GB of jobs | **35,500, 37,200** | **18,100, 20,000** |

The 8 cores were the limit where they were profiled, with over a quarter of the servers' time in the compiler. An hour earlier that machine drained 59,000 and took 28,000. An older build, run alternately, had slowed as much.

## Tails

    ./tidewater bench workloads/tails.json --scale 2.25 --kill 2=110s --restart 2=135s

That is 45,000 jobs/s of 2 to 8 KB, half of them behind a database that slows down twice. These are p99.9 in ms, at commit c593f4b; delivery is the wait of the healthy half. No run lost a job, and all three missed a limit.
The limits are 100 for enqueues and 1,000 for delivery, or 1,000 and 1,500 as the node dies.

| While | 20 cores, once: enqueue | Delivery | 8 cores at scale 1, twice: enqueue | Delivery |
|---|---|---|---|---|
| There is no backlog | 17 | 19 | **142**, 47 | 141, 57 |
| Jobs spill | 36 | 38 | 85, 49 | 94, 60 |
| They drain, and their files are compacted or freed | 26 | 28 | **409**, **200** | 696, 320 |
| A node is killed, and for 5 s | 470 | 525 | 281, 240 | 504, 415 |
| It is away | 27 | 29 | 60, 40 | 64, 42 |
| It catches up, and takes back its shards and queue | **188** | 402 | **467**, **271** | **7,234**, **6,262** |
| Longest pause for garbage collection or any other safepoint | 5.9 (ZGC) | | 178, 106 (G1) | |

The worst comes not with the copying, but in the seconds when the returned node starts to lead and dispatch. On 8 cores some healthy types then wait for seconds.
That machine was slow at the time: commit 9e5567b gave like figures between those runs, and enqueues of 18 to 220 ms in the same windows earlier.

## A rolling upgrade

    scripts/rolling-upgrade OLD/tidewater /var/tmp/run 7400 workloads/upgrade.json

This takes three nodes from commit c0f6605 to the present build under load from both builds' clients, on 8 cores. No run lost a job or broke a promise that `chaos` had cases for.

| Jobs/s | Longest enqueue, ms | |
|---|---|---|
| 15,000 | 521 | Passed |
| 15,000 | 796 | Void, as the generator lagged. Old followers took over 6,000 abridged entries |
| 45,000 of 200 to 1,500 bytes, on three dispatchers | **1,171** | Void likewise |

Converting the index of 15 million jobs took 5.4 s.

## Disk use and writes

Three nodes and the generator share an 8-core virtual machine and its one disk (ext4, with `discard`), at commit ff40383. Payloads are 5 KB and do not compress. `scripts/disk-use` samples
the device's count of bytes written, and one node's spill files and index against the payloads that wait. Besides those a node has its write-ahead log and 101 MB of ballast.

    scripts/disk-use /var/tmp/run 5000 & ./tidewater bench workloads/slow-drain.json --dir /var/tmp/run
    scripts/disk-use /var/tmp/run 5120 & ./tidewater bench depth --jobs 1000000 --payload 5KB --memory 1GB --disk-quota 8GB --dir /var/tmp/run

| | Run | Measured | Aim |
|---|---|---|---|
| Bytes written a payload byte a replica, no backlog | `slow-drain` for 40 s at 15,000 jobs/s, with no incident | 0.84, 0.81. One follower skips jobs that have finished | 1.2 |
| The same while spilling | `depth` | 2.06, 2.05, 2.04 | 2.3 |
| Disk use over live bytes, full depth | `depth` | 0.97 | 1.5 |
| The worst in a drain of a minute, down to 500 MB | `slow-drain`, once | 1.47. Below that it was at most 39 MB over the aim | 1.5 |
| The same in a drain flat out, of 13 to 16 s | `depth` | **3.9, 4.9, 3.3** | 1.5 |

The last row is over the aim for its last 4 to 5 s, by up to 1.8 GB: three nodes finish jobs faster than their one disk frees blocks. It catches up within 3 s of the drain's end.

## The Java client

One producer and one worker, each with its own client, against `./tidewater dev --nodes 3`, at commit a8bcca3. Each case is one run of 5 s, with up to
4,000 jobs or 32 MB unfinished, so where it runs flat out its latency is mostly queueing. The command heads `JavaLoad.java` in `acceptance`.

| Calls and handlers | Payload | Jobs/s | Enqueue p50, p99 | Delivery p50, p99 |
|---|---|---|---|---|
| Asynchronous | 64 B | 221,900 | 13, 25 ms | 17, 39 ms |
| | 5 KB | 110,800 | 36, 69 ms | 29, 253 ms |
| | 1 MiB | 850 | 25, 70 ms | 31, 177 ms |
| Blocking, 256 threads | 64 B | 52,700 | 4.4, 7.1 ms | 5.9, 487 ms |
| | 5 KB | 58,400 | 4.3, 7.0 ms | 4.6, 8.6 ms |
| | 1 MiB | 856 | 25, 162 ms | 30, 182 ms |
| Blocking, one thread | 64 B; 5 KB | 652; 612 | 1.6, 2.4 ms | 1.8, 2.7 ms |
| | 1 MiB | 178 | 5.6, 7.8 ms | 7.4, 11 ms |
| Blocking, one job a second | 5 KB | 1 | 3.4, 5.4 ms | 3.9, 9.7 ms |

## HTTP and SQS

These are at commit a8bcca3. Each job is enqueued, leased and completed through the
interface, in 4,000 types, and checked off by its number; none was lost or repeated. These are single runs of 3 to 15 s after 6 s of warm-up, so they are rough.

```sh
./tidewater dev --nodes 3 --dir /tmp/tw --disk-quota 5GB
java rigs/acceptance/src/main/java/io/tidewater/acceptance/load/HttpLoad.java /tmp/tw/cluster.json ARGUMENTS
```

| Interface | Batch | Payload | Jobs/s | Enqueue p50, p99 | Server CPU a job | `ARGUMENTS` |
|---|---|---|---|---|---|---|
| HTTP | 1 | 64 B | 25,900 | 6, 10 ms | 522 µs | `http 1 64 0 3` |
| HTTP | 1 | 5 KB | 26,200 | 7, 11 ms | 496 µs | `http 1 5000 0 3` |
| HTTP | 1 | 1 MiB | 806 | 15, 22 ms | 15 ms | `http 1 1048576 0 3 12` |
| HTTP | 100 | 64 B | 306,000 | 8, 13 ms | 39 µs | `http 100 64 0 3 24` |
| HTTP | 100 | 5 KB | 174,400 | 13, 38 ms | 93 µs | `http 100 5000 0 3 24` |
| SQS | 10 | 64 B | 205,900 | 9, 15 ms | 74 µs | `sqs 10 64 0 3` |
| SQS | 10 | 5 KB | 130,200 | 14, 27 ms | 144 µs | `sqs 10 5000 0 4` |
| SQS | 1 | 1 MiB | 800 | 14, 25 ms | 18 ms | `sqs 1 1048576 0 3 12` |
| SQS, offered 45,000/s | 10 | 5 KB | 45,000 | 5, 13 ms | 261 µs | `sqs 10 5000 45000 15` |

All but the last run flat out, so their latency is mostly queueing. The generator does not sign its requests or use TLS.

## The controls on a deep backlog

Three nodes and the driver each have a 4-core virtual machine, with about 6 ms from a request to its commit's answer. 33 million 64-byte jobs wait in 4,000 Zipf types,
of which 1.65 million are dead and as many in backoff. A healthy load of 5,000 jobs/s of 1 KB runs in the same queue. Every control is used through the Java
client, HTTP and the command line, through each node in turn. **Every count was exact,** and every limit held.

```sh
controls() { java @build/java.args rigs/acceptance/src/main/java/io/tidewater/acceptance/controls/Controls.java ./tidewater a:7400,b:7400,c:7400 33000000 "$@"; }
controls fill && controls 0 5000
```

This is one run, at commit b9473d7. Ranges are over the three interfaces; a command's time includes about 0.8 s to start.

| | Jobs | Time | Healthy enqueue p99, ms |
|---|---|---|---|
| Nothing, before and after | | | 12, 10 |
| Look up or cancel by ID, not by command | 1 | 7 to 23 ms | 12 to 14 |
| Purge a rare type | 900 | 1.2 to 2.1 s | 12 to 13 |
| Purge a common type | 240,000 to 780,000 | 6 to 12 s | 11 to 13 |
| Dry run for the commonest type | 2.5 million | 28 to 31 s | 11 to 13 |
| Purge the whole backlog | 28 million | 307 s | 13 |
| List a rare type's dead letters | 50 | 0.3 to 1.0 s | 11 to 16 |
| Redrive a type at 10,000/s | 15,000 to 57,000 | 2.5 to 6.3 s | 13 to 18 |
| Redrive all | 1.5 million | 93 s | 19 |
| Retry now a common type | 15,000 to 57,000 | 1.6 to 3.0 s | 16 to **29** |
| Retry now all | 1.6 million | 59 s | **28** |
| Rate and concurrency limits, weights | | In force within 1 s | 10 to 16 |
| Statistics without types; with all 8,200, as the dashboard asks; one node's metrics | | 19; 200; 120 ms | 12; 18; 13 |
| SQS send; `GetQueueAttributes`; `PurgeQueue` of a small queue | | 11; 127; under 177 ms | 10; 19; 21 |
| All steps together | | | 16 |

Some steps of one to five seconds had a p99 of 25 to 60 ms. Most came within ten seconds of a retry-now, among them pause and resume. The cause is not known.

## TLS and tokens

`bench WORKLOAD --scale 0.2 --secure` against the same without `--secure`, alternately, at commit 2ade3a3. The workload is `steady.json` cut to 32 s, with no
delayed or poisoned jobs and retries after 1 s: 9,000 jobs/s. Three nodes and the generator have an 8-core virtual machine to themselves.

| Three runs each | Server CPU a job, µs | Enqueue p99, ms |
|---|---|---|
| Plain | 446, 469, 424 | 20, 16, 10 |
| TLS on every connection, and tokens | 493, 496, 455 | 31, 18, 12 |

That is 27 to 47 µs a job, or 6% to 11%. At so low a rate most of the CPU goes to waking threads and to the compiler, so the share will be larger under full load.

## Scale

These are single runs on separate AMD EPYC virtual machines, whose speeds differ by up to two times and some of which lost a fifth of their time to neighbours.
Their network is a tunnel that uses their own cores. In a plain test it carried 43 to 118 MB/s a stream, with round trips of 1 to 2 ms, and 77,000 small round trips
a second between two machines. A shard or a dispatcher at full load needs more than that for 5 KB jobs, so the scaled runs use 64 to 256 bytes.

### Ten times the machines

**The goal of 70% of the rate per core is missed.** The best that 30 nodes have passed is 40% of what three did, on nodes of four cores at ace2d7f.
On nodes of two cores, 30 passed at no scale tried.

Nodes have `--dispatch-memory 64MB`. `bench` ran on one machine for 3 nodes and on four to eleven of eight cores for 30,
[in parts](../docs/operating/benchmarking.md#several-machines), with `--clock-skew 150ms`, as clocks were up to 69 ms apart. No run in the next two tables lost a job or ran one twice.

    jq '.groups[] += {payload_bytes: {uniform: [64, 256]}, compressible: 0}' workloads/brownout-short.json > small.json

Two cores and `--memory 2GB` a node. The rows of one commit ran on the same machines, in this order, 3 nodes beside 30. The limits are 25 and 100 ms for enqueues,
100 ms for healthy types' p99 wait while the database is slow or recovers, and 1 s for the worst of those types.

| Commit | Nodes | Scale | Jobs/s | Enqueue p99, p99.9 | Healthy wait, worst type | Verdict |
|---|---|---|---|---|---|---|
| 59049ce, with counters | 3 | 0.15, new JVMs | 6,750 | **92**, **181** | **108**, 322 | Failed |
| | 3 | 0.11 | 4,950 | 23, 38 | 34, 82 | Passed |
| | 3 | 0.14 | 6,300 | 24, 71 | 50, 141 | Passed |
| | 30 | 0.7 | 31,500 | **57**, **142** | **146**, **1,195** | Failed |
| cb17c42 | 3 | 0.14, new JVMs | 6,300 | **54**, **128** | 52, 99 | Failed |
| | 3 | 0.14 | 6,300 | **40**, 60 | 53, 103 | Failed |
| | 3 | 0.08 | 3,600 | **39**, 57 | 44, 86 | Failed |
| | 3 | 0.11 | 4,950 | **29**, 48 | 51, 94 | Failed |
| | 30 | 0.7, new JVMs | 31,500 | **349**, **932** | **19,249**, **21,152** | Fell behind, then caught up |
| | 30 | 0.7 | 31,500 | **56**, **153** | **139**, **1,577** | Failed |
| | 30 | 0.4 | 18,000 | **45**, 95 | 77, 325 | Failed |

In the second sitting 12 of the 33 machines lost 13 to 31% of a core to neighbours. Three nodes then failed at every load tried, so it gives no ratio.
On these machines a node used about half a core at 1,050 jobs/s, and the tunnel and kernel more than as much again.

Four cores a node, at ace2d7f:

| Nodes | Workload | Scale | Jobs/s | Workers | Enqueue p99, p99.9 | Verdict |
|---|---|---|---|---|---|---|
| 3 | `brownout-short` | 0.18 | 8,100 | 540 | 13, 17 | Passed |
| 3 | | 0.25 | 11,250 | 750 | 22, **113**; then 19, 26 | Failed, then passed |
| 3 | | 0.35 | 15,750 | 1,050 | **25**, **158** | Failed |
| 3 | | 0.5 | 22,500 | 1,500 | **2,786**, **4,916** | Fell behind |
| 30 | | 1 | 45,000 | 3,000 | 23, 39; on new JVMs **39**, **117** | Passed; failed on new JVMs |
| 30 | | 1.5 | 67,500 | 4,500 | **40**, **430** | Failed; a healthy type also waited 8.3 s |
| 30 | | 2.5 | 112,500 | 7,500 | **116**, **653** | Kept up, but waits missed too |
| 30 | `hot-type` | 1 | 45,000 | 3,000 | 20, 39 | Passed |
| 30 | `many-types` (40,000) | 1 | 45,000 | 3,000 | 24, 36 | Failed: healthy types waited 1.9 s at p99 |
| 30 | `brownout-short` with 60 producers, and 400 slots a worker | 10 | 450,000 | 300 | **427**, **980** | Kept up with 30 million jobs, but waits missed too |

450,000 jobs/s was carried only with clients that batch. It has not been tried with 30,000 workers, as this network charges for every packet.

**30,000 workers that start together do not pass even at 18,000 jobs/s.** These runs had 30 nodes of two cores, workers of one slot, and a limit of 20,000 open files a process.
Some generator died in each, so their jobs were not checked off.

| Commit | What happened |
|---|---|
| cb17c42 | The queue reached four dispatchers at most, nodes ran out of file descriptors, and most jobs still waited after 100 s |
| d92ffbc, one address given | Half the workers failed to connect to it. The other 15,000 had ten dispatchers before the load began, and kept up with 9,000 jobs/s in the 45 s that were looked at |
| d92ffbc, all addresses given | Ten dispatchers, and no node short of descriptors, though generators were. Some enqueues waited 49 s, and jobs still waited after 100 s |

### A thousand nodes

`scripts/many-nodes` held each of 1,002 processes to one core and 512 MB, in three zones, on 38 machines with 106 cores in all. So nine or ten nodes share a core.
The commit is 59049ce. The steps ran once each, in this order, and the load is `zone-loss.json`.

| | Goal | Measured |
|---|---|---|
| From launch until all are ready | 2 minutes | 95 s |
| Longest wait for a worker at 2,000 jobs/s, on JVMs that had never had a job | 1 s | **8.2 s** in the first 16 s, while the one dispatcher fell behind; 280 ms in the next 43 s. Enqueue p99 was **72 ms**, against the workload's 50 |
| Stats for 40,000 types over HTTP, five calls in turn | 1 s | **2.4, 1.3, 1.3, 1.03** and 0.75 s. Without types, 0.09 to 0.12 s |
| Longest wait at 600 jobs/s for 38 s, on a new queue | 1 s | 562 ms in its first second, then 168 ms. Enqueue p99 47 ms |
| Longest wait at 2,000 jobs/s, on a new queue | 1 s | 608 ms. Enqueue p99 22 ms |
| Connections of a node under that load, on the 30 machines looked at | far from 1,000 | 149 at most. While a cluster is founded, every node does dial a seed |
| Peak resident memory, on those machines | 512 MB | 162 MB at the median, 356 at most |
| One zone, 359 nodes, killed in that run | nothing lost | 140,108 jobs saved and completed, none twice. The longest enqueue took 1.2 s, and the longest wait 1.4 s |
| Stats with types after that | 1 s | 0.91 and 0.70 s |

An idle node was last measured at dd8decc, when each still led a shard. Four minutes after launch the median used 1.9% of a core among 1,008, and 2.0% among 10.
Among 10 it was 3.0% after 2 minutes and 1.0% after 26.

### 144 million jobs

`bench depth --jobs 144000000 --servers ... --hold 18m` against nine nodes of two cores and `--memory 2GB`, in three zones, at commit 3120812. Payloads are 64 bytes.

| | Measured |
|---|---|
| Filling | 343,000 jobs/s at 29 million waiting, 360,000 at 144 million |
| Anonymous memory of a node, from 29 to 144 million waiting | Flat, at 1,740 to 2,110 MB, on eight nodes. **The slowest grew from 2,140 to 2,850 MB** outside its heap. Such a leak was fixed in 6b40bc8; this run was not repeated |
| Disk | 185 bytes a job a copy |
| From killing a node for good to three copies, under 20,000 enqueues/s | 189 s, of which 30 s is the wait for its return. [Two more kills](repair-at-depth.md) took 261 and 291 s |
| Enqueue p99 in the first 30 s of copying | 163 ms in the median second, from about 25 |
| Draining, on the six nodes left | 177,000 jobs/s. Every job came out once and intact |

### From 3 nodes to 12 and back

`workloads/resize.json` (4,000 jobs/s of 5 KB) with the steps of `scripts/grow-and-shrink`, each node on its own machine of four cores, at commit 3120812.
Growing took 14 s and shrinking 21 s. Enqueue p99 was 41 ms against a goal of 50, and the longest took 303 ms. All 438,672 jobs completed, none twice.
