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
