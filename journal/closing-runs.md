# The closing runs of 0.2.0

The question was whether the rebuilt hot path and store beat ff5f4c3 on the workload that matters. They cost less CPU, and they do not have shorter tails.
[docs/performance.md](../docs/reference/performance.md) has the summary. No run lost a job.

## On idle machines

`./tidewater bench workloads/NAME.json --seed N` at scale 1, in this order. Each sitting had its own 32-core virtual machine. "Stolen" is the host's share of the CPU over the run, and in its worst 5 s.
The waits are healthy types' p99 while the database is slow, and that of the worst such type. Times are in ms.

| Sitting | Workload, seed | Build | Verdict | Enqueue p99, p99.9 | Waits | CPU a job, µs | Stolen, % |
|---|---|---|---|---|---|---|---|
| 1 | `brownout-short`, 77101 | ff5f4c3 | Failed | **39**, 78 | 34, 103 | 188 | 2.3, 10.8 |
| | | 53a0738f, keeping | Failed | **45**, **157** | 28, 103 | 155 | 0.4, 3.5 |
| | 77102 | ff5f4c3 | Passed | 17, 27 | 19, 46 | 166 | 0.1, 0.5 |
| | | 53a0738f, keeping | Failed | **30**, 62 | 26, 45 | 148 | 0.1, 1.0 |
| | 77103 | ff5f4c3 | Failed | **86**, **173** | 35, 156 | 195 | 4.1, 17.9 |
| | | 53a0738f, keeping | Failed | **34**, 55 | 36, 64 | 153 | 0.5, 4.4 |
| 2 | `brownout-short`, 77201 | 6f8e9ccf, keeping | Cut short | **53**, **107** | 65, 119 | 157 | 0.2, 1.2 |
| | | 3f843b5 | Failed | **95**, **355** | 62, 941 | 168 | 0.1, 1.2 |
| | | 6f8e9ccf, copying | Cut short | 21, 35 | 26, **1,039** | 130 | 0.0, 0.1 |
| | | 6f8e9ccf, keeping, threads never gathered | Cut short | **28**, 69 | 31, **1,011** | 158 | 0.1, 0.9 |
| | | 6f8e9ccf, copying, threads never gathered | Cut short | 21, 32 | 24, 68 | 151 | 0.1, 0.3 |
| 3 | `brownout`, 77301 | fdd77ebd, copying | Failed | **59**, 88 | 31, 68 | 131 | 0.8, 14.9 |
| | | ff5f4c3 | Failed | **47**, 96 | 14, 33 | 151 | 0.1, 2.1 |
| | 77303 | fdd77ebd, copying | Failed | **84**, **183** | 26, 110 | 115 | 0.0, 0.2 |

The runs that were cut short had `drain_s` of 2, to save time. They therefore broke the rule that every job finishes in time, and have no verdict.
The comparison with Kafka ran between the last two rows, with 0.1% stolen.

## What they showed

- Keeping segments missed the enqueue limit in all five of its runs, so [copying is the default again](write-once.md#why-it-was-off-for-a-time). The evidence for that is two short runs that copied, on one seed.
- We then expected copying to pass the full workload, and it did not. In all three runs of the third sitting, ff5f4c3's too, the slowest enqueue of each second was about 80 to 290 ms for the first
  5 to 9 s of the second recovery. The cause was not traced. The full workload was never run with keeping, so it may be better or worse there.
- With little time stolen, ff5f4c3 has the shorter waits throughout. Its slowest enqueue in a calm second is about 13 ms against 16, which is probably the price of [pacing](threads-by-load.md).
  The rare `audit` types behind the slow database wait 450 to 1,200 ms at p90, against 24 to 111 before; their limit is 10 s.
- Flat out, Tidewater reached 67% of bare replication. [Earlier sittings](figures-at-ff5f4c3.md#against-kafka) had it above bare replication, and at 2.6 times Kafka against 2.3 now.
  ff5f4c3 was not run in this sitting, so we do not know whether that is the code or the machine.

## On a busy machine

These used fdd77ebd with copying, at scale 1, with at most 0.4% stolen. The load average is that at the start of the run.

| Workload | Seed | Load | Verdict | Enqueue p99, ms | Other misses |
|---|---|---|---|---|---|
| `mixed-sizes` | 77401 | 29 | Passed | 16 | |
| `delays` | 77402 | 36 | Failed | **25.7** | |
| `burst` | 77403 | 36 | Passed | 12 | |
| `repeats` | 77404 | 32 | Passed | 10 | |
| `retry-storm` | 77405 | 17 | Passed | 9 | |
| `fleet-churn` | 77406 | 13 | Passed | 12 | |
| `long-jobs` | 77407 | 62 | Failed | 13 | A backlog of 703 |
| `shifting` | 77408 | 95 | Passed | 13 | |
| `deep-backlog` | 77409 | 78 | Failed | **35** | 22.5 bytes of memory a job |
| `hot-type` | 77410 | 98 | Void | **490** | p99.9, and three waits |
| `many-types` | 77411 | 81 | Void | **5,961** | It fell behind |

`long-jobs` missed its limit of 700 so narrowly that we repeated its seed, on the final code (48807363) and on ff5f4c3 at the same time, at a load of about 25. Both passed, with backlogs of 648 and 535.
So the margin there has shrunk.

## The second closing, at 28d546dd

These followed [the work on the brownout's tail](brownout-tail.md) and on [kept segments](backlog-tails.md), which had become the default. No run lost a job.

`brownout.json` at scale 1, in this order on one otherwise idle machine. The columns are as above.

| Seed | Build | Verdict | Enqueue p99, p99.9 | Waits | CPU a job, µs | Stolen, % | Seconds with an enqueue over 60 ms |
|---|---|---|---|---|---|---|---|
| 99101 | ff5f4c3 | Void | **10,462**, **12,544** | **673**, **21,142** | 153 | 23.6 | 139 |
| | 28d546dd | Void | **5,886**, **7,247** | **7,507**, **10,525** | 121 | 14.7 | 93 |
| 99102 | ff5f4c3 | Void | **10,531**, **12,903** | **15,910**, **20,129** | 154 | 11.5 | 75 |
| | 28d546dd | Failed | **26**, 44 | 23, 397 | 109 | 0.8 | 6 |
| 99103 | ff5f4c3 | Failed | **275**, **887** | 26, 56 | 162 | 1.8 | 17 |
| | 28d546dd | Failed | **47**, **897** | 26, 532 | 124 | 0.2 | 4 |

The slow seconds have left the start of the recovery, and what remains comes in its second half: seconds 182 to 188 in one run, and 195 to 197 in the other, where one enqueue took 1.8 s. That was not traced.
The disk is the first suspect, as emptied segments are then deleted. The worst healthy type waits seven to ten times as long as under the old slot policy, though within its limit.

`brownout-short.json` at scale 1, likewise. Each build ran its own generator.

| Seed | Build | Verdict | Enqueue p99, p99.9 | Waits | CPU a job, µs | Stolen, % |
|---|---|---|---|---|---|---|
| 99201 | 3f843b5 | Void | **1,472**, **1,872** | **2,002**, **3,529** | 200 | 4.4 |
| | 28d546dd | Passed | 21.5, 30 | 28, 560 | 144 | 1.1 |
| 99202 | 3f843b5 | Failed | **115**, **195** | 77, 137 | 175 | 0.5 |
| | 28d546dd | Passed | 17, 24 | 21, 562 | 129 | 0.0 |
| 99203 | 3f843b5 | Failed | **228**, **375** | 55, 197 | 167 | 0.1 |
| | 28d546dd | Passed | 18, 34 | 22, 562 | 135 | 0.2 |

The worst type's 560 ms is the same on every seed, so it is probably the half second for which a type on trial waits for its running job.

On our own machine, with other work going on:

| Workload, scale | Seed | Stolen, % | Verdict | Enqueue p99, ms | Other misses |
|---|---|---|---|---|---|
| `brownout-short`, 1, at d9a929bd on 25 cores | 88003 | About 1 | Passed | 22 | |
| `brownout`, 1.25 | 99301 | 5.7 | Failed | **174** | p99.9 |
| `many-types`, 1 | 99302 | 0.5 | Failed | **42** | The worst type waited 1,148 ms |
| `brownout-short`, 1 | 77201 | 3.2 | Failed | **38.5** | |
| `tails`, 1 | 99303 | 2.1 | Passed | p99.9 of 13 to 32 in its six windows | |
| `delays`, 1, at 737c2ca5 on 25 cores | 31278 | | Failed | 11 | Delayed jobs of healthy types waited up to 3 s as the reminders fell due |

Beside Kafka, there too, the figures are those of [docs/performance.md](../docs/reference/performance.md#beside-kafka). At 134,740 jobs/s Tidewater fell behind, and finished 113,600 a second.

With the last fixes, at 355b9391, and nothing else running on that machine:

| Workload | Seed | Stolen, % | Verdict | Enqueue p99, ms | The worst type's wait, ms |
|---|---|---|---|---|---|
| `brownout-short` | 99401 | 2.4 | Failed | **35.7** | 566 |
| `hot-type` | 99402 | 3.1 | Failed | **37.3** | 231 |
| `many-types` | 99403 | 0.2 | Failed | **52.3** | 725 |
| `long-jobs` | 99404 | 0.0 | Passed | 6.46 | |
