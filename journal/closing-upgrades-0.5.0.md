# Upgrades, a deep backlog and the package, for 0.5.0

No job was lost or damaged in any run. The last runs found that [the way back from a mistaken roll was broken](#the-way-back-was-broken), which is fixed, and that the stop can pass its 15 s with TLS.

## The last runs

Nodes and clients shared four of 32 cores. "Idle" is those cores' idle share in the second before a run and during it, and "load" is the whole machine's at its start and end.
A simulator had strayed onto those cores for most runs at 31596957. They are shown too, and the stops were timed again once it had gone.

### The stop

Runs with three clients are `scripts/check-upgrades.py OLD one-stop` as it is. Those with five have [the additions below](#one-stop-with-tls). Times are in seconds, and the limit of 15 is on the gaps.

| From | To | TLS | Clients | Idle | Load | SIGTERM until all are ready | Longest gap in enqueues | Longest gap in starts |
|---|---|---|---|---|---|---|---|---|
| 18d105af | 63ac96c5 | No | 3 | 100%, 31% | 42, 36 | 10.2 | 6.4 | 9.3 |
| e3d323c4 | 63ac96c5 | No | 3 | 100%, 33% | 51, 42 | 8.9 | 5.6 | 8.1 |
| 18d105af | 63ac96c5 | No | 5 | 100%, 23% | 36, 25 | 10.5 | 7.1 | 10.0 |
| 18d105af | 63ac96c5 | Yes | 5 | 99%, 19% | 74, 73 | 16.2 | 12.8 | **15.8** |
| e3d323c4 | 63ac96c5 | Yes | 5 | 100%, 20% | 73, 61 | 14.8 | 12.1 | 14.4 |
| 18d105af | 31596957 | No | 3 | 100%, 23% | 8, 45 | 10.7 | 7.2 | 9.9 |
| e3d323c4 | 31596957 | No | 3 | 2%, 16% | 102, 87 | 9.3 | 6.5 | 9.0 |
| 18d105af | 31596957 | Yes | 5 | 16%, 9% | 45, 102 | 18.0 | **15.4** | **18.0** |
| e3d323c4 | 31596957 | Yes | 5 | 2%, 6% | 85, 73 | 15.0 | 10.9 | 14.0 |

By the nodes' logs, the miss at 63ac96c5 had 3.1 s of stopping, 9.0 s until the third new node listened, 1.5 s until the format was raised and 1.0 s until every shard had a leader. So most of it is three JVMs starting beside the retrying clients. The same five clients without TLS had 10.0 s, at a lower load, so TLS seems to add 4 to 6 s. That start was not profiled.
In every run the jobs in all states came through whole, and every saved job of the clients was delivered.

### The script's other checks

Each ran from both releases at 31596957, two at a time, with the cores 2 to 12% idle and a load of 58 to 84.

| Check | Result |
|---|---|
| `restore`, with TLS and without | Passed |
| `dead-member`, `dead-voter`, `mistaken-roll` | Passed |
| `mistaken-roll-undone` | **Failed** from both. With the fix it passed from 18d105af (0% idle, load 89) and e3d323c4 (51%, 52) |

### The way back was broken

A node that had run this release at the old format could not go back. The earlier release exited with "the write-ahead log holds a record that cannot be read".
Since b17f109a every state record in the log had the group's term ends, as an extension, and a node writes such records for all of its groups whether or not they have started. CI builds no earlier release, and the last closing run had left this check out.

| Option | Outcome |
|---|---|
| Make the extension advisory | No use: no release skips an extension on disk |
| Tell the log the cluster's format | Needs a new path from the map to the log |
| **Save the ends only for a shard that has started, or that had saved some** | Built, in 63ac96c5. No shard starts below format 7, and the control group owes no payloads, which are what the ends protect |

`GroupStoreTest.earlierReleasesCanReadTheControlGroupAndAShardThatHasNotStarted` pins this case. Only the script would find another of its kind, so run it before each release.

### Merging an old backup

A script that is not in the repository kept results under the old release and took a backup. Most IDs then had a later job, before the upgrade or after it, which completed, died, was deleted, cancelled or left running, or ended with a brief record or none.
It merged that backup three times and another old cluster's once, with a kill of all nodes between, and merged into a new cluster and a restored one too. That made 2,160 look-ups from each release, at 31596957, with the cores 5% idle and a load of 73 to 88.

From 18d105af every look-up was as the manual says. From both, the salvaged letters and their redrive were too, and no merge brought back an outdated result. From e3d323c4 the script **failed**, on two things that the manual did not say, and now does:

- Where the later job had ended under 0.3.0 with no record, or was a deleted dead letter, a look-up showed the older job's result. 0.3.0 itself did so before the upgrade, and it stayed so after. That release stored nothing to tell the two cases apart, so the only cure would be to drop all of its records.
- A queue that had never been used took no merged record either. 0.3.0 did not record which queues it had used, so all count as used.

### The backlog

`bench depth --jobs 15000000 --servers ... --hold 60s` ran from the package of 31596957 for 13 minutes, on four nodes with `--memory 1GB --disk-quota 8GB`. Payloads were 64 bytes, and two nodes kept their data on tmpfs.
Node 4 was killed and its data deleted with all 15 million waiting. Other checks shared the cores, which were 2% idle at a load of 65 to 83, so the rates say little.

| | Measured |
|---|---|
| Verdict | Passed: 18,000,000 enqueued, and none undelivered, corrupted, run twice or wrongly answered |
| Peak resident memory of the three survivors (`VmHWM`) | 914, 904 and 873 MiB, of 1,024 |
| Peak dispatch memory | 194 MB of 245 |
| Until each survivor had a replica of all eight shards | Under 2 minutes |
| Fill, and drain | 67,983 and 49,392 jobs/s |

### The demo and the main job

| At 63ac96c5 | Idle | Load | Result |
|---|---|---|---|
| `./tidewater demo` in a fresh clone, with Maven's cache filled | 100%, 37% | 57, 58 | Passed in 42 s, after a build of 18 s. It saved 19,848 jobs, lost none, and ran 2 again |
| `bench workloads/brownout-short.json --scale 0.05`, from the unpacked package outside the checkout | 97%, 48% | 59, 53 | Passed all 13 conditions. It saved 151,751 jobs and lost none. An enqueue took 20.3 ms at p99, against 25 |

The stop was not timed again with a large backlog.

## Earlier runs, on busy cores

No job was lost or damaged in any run. **No time here was taken on quiet cores:** everything ran on four cores that other work shared, with a load average of 18 to 220 on 32.
So the upgrade's 15 s and the main job's latencies are not shown to hold. Three of five upgrades with TLS missed 15 s, and one of two without. The one with the least load took 10.8 s.

### One stop, with TLS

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

### One stop, with a backlog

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

### A deep backlog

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

### The demo and the package

`./tidewater demo` in a fresh clone of b767c81a built and passed in 64 s, with Maven's cache already filled. It saved 19,843 jobs, lost none, and ran 5 again.

`bench workloads/brownout-short.json --scale 0.05` ran once from the unpacked `scripts/tarball` of ec55dc2c, outside the checkout, and **failed**: an enqueue took 46.3 ms at p99, against 25. The other twelve conditions held.
It saved 151,744 jobs and lost none. The machine was 95 to 98% busy, and the report named the generator as the limit for the first 20 s.
