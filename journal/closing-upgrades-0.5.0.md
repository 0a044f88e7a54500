# Upgrades, a deep backlog and the package, for 0.5.0

No job was lost or damaged in any run. **No time here was taken on quiet cores:** everything ran on four cores that other work shared, with a load average of 18 to 220 on 32.
So the upgrade's 15 s and the main job's latencies are not shown to hold. Three of five upgrades with TLS missed 15 s, and one of two without. The one with the least load took 10.8 s.

## One stop, with TLS

`scripts/check-upgrades.py OLD one-stop` ran with additions that are not in the repository. The old release made the certificates and the token, which the new nodes used as they were.
A plain HTTP program and one on boto3 ran beside the old release's Java, Node.js and Python clients, and retried during the stop. Times are in seconds.

| From | To | Load | SIGTERM until all are ready | Longest gap in enqueues | Longest gap in starts | Enqueues by the five clients |
|---|---|---|---|---|---|---|
| 18d105af | 72a41ca1 | about 74 | 16.5 | 14.1 | **16.4** | 2,000 |
| e3d323c4 | 72a41ca1, beside the deep backlog | about 175 | 36.4 | **29.7** | **33.5** | 1,365 |
| 18d105af | ec55dc2c | about 135 | 17.8 | 14.7 | **17.4** | 2,040 |
| e3d323c4 | ec55dc2c | about 125 | 13.8 | 10.4 | 13.0 | 2,589 |
| 18d105af | ec55dc2c | about 70 | 15.4 | 12.2 | 14.6 | 2,227 |

The script's limit of 15 s is on the gaps. A miss was noted, and the run went on to check the jobs. The misses were not traced, but the old nodes took 3.1 to 3.3 s to stop each time, so the rest is the new ones' start.
[Earlier runs](one-stop-upgrade.md#what-the-stop-costs), without TLS, took 11.6 to 12.7 s. These do not tell the cost of TLS from that of the load.

In all five, the 3,110 jobs in twelve states came through whole, every saved job of the clients was delivered, and no call of the three libraries failed. The old Java worker was refused with the advice to upgrade.
`restore` passed from both releases at 72a41ca1, with TLS too.

## One stop, with a backlog

A second script, without TLS, adds 150,000 jobs of 1,500 bytes, payloads of 0 bytes and 1 MiB, order keys, tenants, results, edits and a shared limit. The old Java producer sends 500 jobs a second throughout.
It compares every field of the jobs in special states and the settings, kills all nodes after the upgrade, and restores the old backup into a new cluster.

| | e3d323c4 to 72a41ca1, beside the deep backlog | 18d105af to ec55dc2c |
|---|---|---|
| SIGTERM until all are ready | **36.2 s** | 10.8 s, at a load of 44 |
| Records changed by the stop, and by the kill | 0 and 0 of 973 | 0 and 0 of 973 |
| The producer's jobs that came out once | 28,709 of 28,709 | 15,682 of 15,682 |
| The backlog's, after the upgrade | 150,000 of 150,000 | 150,000 of 150,000 |
| Records changed by the restore | 0 of 853 | 0 of 853 |
| The backlog's, after the restore | 150,000 of 150,000 | 150,000 of 150,000 |

From e3d323c4 the script exited with 1, since a bulk redrive ran none of the old dead letters. [The manual says so](../docs/operating/upgrades.md#dead-letters-from-030-or-earlier), and the first script redrives such letters by key.
From 18d105af its set-up failed twice, before any upgrade, as that release refuses one limit for two queues. A third run, with the limit on one queue, was given a missing folder for its backup. The fourth is shown, and passed.

## A deep backlog

`bench depth --jobs 16000000 --servers ... --hold 60s` ran at 72a41ca1 for 18 minutes, on four nodes with `--memory 1GB --disk-quota 7GB`. Payloads were 64 bytes, and two nodes kept their data on tmpfs. Disk space set the depth.
Node 4 was killed and its data deleted during the fill, with about 14 million waiting. It had been planned for 16 million, where the disk would not have sufficed.

| | Measured |
|---|---|
| Verdict | Passed: 19,200,000 enqueued, and none undelivered, corrupted, run twice or wrongly answered |
| Peak resident memory of the three survivors (`VmHWM`) | 904, 883 and 878 MiB, of 1,024 |
| The same with 50,000 waiting, before the fill | 849, 788 and 778 MiB |
| Peak dispatch memory | 192 MB of 245 |
| Until each survivor had a replica of all eight shards | Under 2 minutes |
| Fill, and drain | 63,893 and 34,608 jobs/s |

The drain ran at 12,000 jobs/s beside an upgrade on the same cores, and at over 80,000 near its end. Early in the drain `status` said that the quota was exhausted, at 5.5 of 7 GiB a node. No enqueue was sent then.

## The demo and the package

`./tidewater demo` in a fresh clone of b767c81a built and passed in 64 s, with Maven's cache already filled. It saved 19,843 jobs, lost none, and ran 5 again.

`bench workloads/brownout-short.json --scale 0.05` ran once from the unpacked `scripts/tarball` of ec55dc2c, outside the checkout, and **failed**: an enqueue took 46.3 ms at p99, against 25. The other twelve conditions held.
It saved 151,744 jobs and lost none. The machine was 95 to 98% busy, and the report named the generator as the limit for the first 20 s.

## Not run

The script's checks with a dead member and a mistaken roll, and any run on quiet cores.
