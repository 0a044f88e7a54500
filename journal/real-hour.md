# The real hour

Every brownout so far had lasted 30 s. `workloads/hour.json` is the incident at its real length: 45,000 small jobs a second, with the database at a tenth for an hour, which leaves 39 million jobs. Three servers and three generators ran it, each on a virtual machine of 8 cores.
Their clocks drift by up to 20 parts in a million, which is 90 ms in such a run, so NTP ran beside it. A two-minute version showed that checking takes under 143 bytes of heap a job, and over 115.

## The first run failed, on 607fc568

Node 2 was killed after 26 minutes, and started again a minute later. The table is by the run's own clock, where the incident begins after one minute. CPU is that of all servers for each job saved. The two waits are the median of each second's longest.

| Minutes | CPU a job, us | Resident, GB | Least heap, MB | Backlog, millions | Enqueue, ms | Wait in `push`, ms |
|---|---|---|---|---|---|---|
| 1 to 11 | 134 | 2.4 | 490 to 520 | 6.5 | 57 | 73 |
| 11 to 21 | 144 | 2.4 | 450 to 510 | 13.0 | 57 | 73 |
| 21 to 26 | 149 | 2.4 | 470 to 810 | 16.2 | 65 | 79 |
| 26 to 31 | 138 | 2.3 to 2.4 | 370 to 670 | 19.7 | 277 | **59,950** |
| 31 to 41 | 163 | 2.3 to 2.5 | 320 to 700 | 25.7 | 324 | **172,000** |

The restarted node never came back, and healthy types fell ever further behind. Even the CLI could not connect to the two others: "no Tidewater handshake came within 5000 ms".

I first suspected the catch-up. But both survivors had 4,096 connections in their listen queues, most of them already closed by their callers, and they accepted about 300 a second. That is one for each round of a busy I/O thread.
We had set Netty's limit to 1,024 a round, and never counted. Its epoll channel goes on accepting only while a "read" gives as many bytes as were asked for, and it reports the new descriptor's number as the bytes.

So the kill sent a thousand workers and their witnesses to dial at once. The queue then took 13 s to pass, a caller gives up after 5, and each one dialled again. Nothing could end that. The HTTP port had the same fault. It probably also explains the overflowing listen queues
and the slow start of a crowd in [scale-out.md](scale-out.md). `AcceptBatches` mends it, and `TransportTest` counts the rounds.

At minute 47 I restarted all three servers with that one change. Node 2 then caught up on 20 minutes and some 20 million jobs in about 5 minutes. But the generators had millions of sends open by then, older than their client's timeout, and sent each again whenever that passed.
The servers saved 68,000 jobs a second where 45,000 were offered, while the generators heard almost no answers for seconds on end. My reading, not traced, is that a request which has waited out nearly all its time in the client is sent, saved, and given up before its answer comes.
One server also lost 2 to 3 cores to its neighbours. The backlog stayed at 40 million while 100,000 jobs a second were completed, and I stopped the run at minute 72. **Its jobs were never checked off.** The nodes stayed under 3.3 GB with 44 million jobs.

## Half the hour, on the mended code

There was time only for a run of half the length, on d51efb33 with that change, and on other machines of the same size. Node 2 was killed at minute 12 and started a minute later. **None of its 103.8 million jobs was lost, damaged or late,** and 208 ran twice. It failed on latency.

| Minutes | CPU a job, us | Resident, GB | Least heap, MB | Backlog, millions | Enqueue p99, ms | Healthy wait p99, ms |
|---|---|---|---|---|---|---|
| 1 to 6 | 118 | 2.3 to 2.4 | 440 to 520 | 3.2 | **97** | 78 |
| 6 to 11 | 115 | 2.3 to 2.4 | 460 to 560 | 6.4 | **31** | 39 |
| 11 to 16, with the kill | 123 | 2.3 to 2.4 | 510 to 630 | 9.7 | **119** | **211** |
| 16 to 21 | 129 | 2.4 | 490 to 610 | 12.9 | **54** | 89 |
| 21 to 26 | 130 | 2.4 | 440 to 580 | 16.2 | **38** | 71 |
| 26 to 31 | 136 | 2.4 | 540 | 19.4 | **36** | 67 |
| The recovery | 164 | 2.5 to 2.6 | 470 to 700 | 0 | **206** | **235** |

- The kill held up enqueues for about half a second, as the first generator saw it, and the node led a shard again 5 s after its port opened. The backlog drained at the database's full rate, with 97,000 jobs completed a second.
- Memory is flat.
- **A job's cost is not:** it rose by 18% from the second window to the last, and by 11% in the first run's 26 sound minutes. What grows was not measured. In a profile of the first run at 41 million jobs, the log thread's commonest frame was the probing of the ID tables' filters, with 39 samples and none of the rest far behind.
- Enqueue p99 missed 25 ms throughout. [A bare program](three-machines.md#the-floor) missed it on the same machines too, with 26 to 114.
- **Healthy types were not always in limits.** They missed around the kill and in the recovery, and the worst type's p99 was 1,349 ms. From the node's return on, some job of `previews` often waited for seconds. Each dispatcher then had up to 300 of the 700 slow types on trial. Whether that is the cause was not traced.

## The whole hour at half the rate

On 9e8b4cca, `bench workloads/hour.json --scale 0.5 --kill 2=1800s --restart 2=1860s` ran three nodes and the generator on 8 cores of one machine. Builds and tests ran on its other cores and shared its disk, which had no room for the whole quota of the full rate beside them.

| | |
|---|---|
| Saved | 102,639,717, at 22,500 a second. None was refused |
| Completed, dead letters, lost | 102,637,491, 2,226 and 0. 18 ran twice |
| Backlog | 9.4 million at the kill, and over 19 million at the end of the hour. It drained |
| Peaks, for all three nodes | 10.2 GB resident, 173 of 256 MB of dispatch memory, 33.8 of 72 GB of disk |

Every rule held. **It failed on latency:** enqueue p99 was 31 to 997 ms by window, against 25. The node's return held up some healthy jobs for 12 s.
Healthy types also waited up to 118 s after a stall early on, and 54 s as the recovery began. The first was [a bug](bugs/stall-limits-healthy-types.md). The second looks the same, but has not been run on the mended code.
