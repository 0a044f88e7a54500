# Where an enqueue's time goes on three machines

## The problem

Three servers of 8 cores keep up with `brownout-short.json` at scale 1, but with an enqueue p99 of 200 ms ([scale-out.md](scale-out.md)). Entries took 13 to 18 ms to commit, and nobody knew whether that was replication or the disk.

The machines are virtual. Their network is a tunnel that runs on their own cores, with round trips of 1 to 2 ms when idle. Three more machines ran the generators. In most runs a server lost up to 0.8 of a core to its neighbours, and a generator up to 2.

## A trace

A scratch build logged the time of every entry, and of one request in 16, at each step. NTP held the clocks within 0.1 ms. This is 96 s of the workload's calm part at 45,000 jobs a second, in ms, with the range over the three servers.

| Step | p50 | p99 |
|---|---|---|
| From producer to server | 3.4 to 6.8 | 46 to 423 |
| An entry of 137 KB, to the follower that its commit needs | 4.6 to 7.4 | 31 to 132 |
| There, until it is on disk and the answer is sent | 0.9 to 3.8 | 5 to 15 |
| Of that, the sync | 0.3 to 0.9 | 0.8 to 4.5 |
| The follower's answer, of a few bytes | 3.5 | 16 |
| From server to producer | 4.9 to 7.4 | 56 to 71 |
| The whole | 29 | 337 |

**It is not the disk.** Four crossings of the network are about 20 of the 29 ms, and nearly all of the tail. Even a message of a few bytes takes over twice an idle round trip to go one way. The worst stretches came with packets that a starved generator's tunnel dropped.

## What might have been ours

| Suspect | Finding |
|---|---|
| Commits wait behind relayed payloads | No. Each class of traffic has had its own connection all along, and at full width a shard feeds its own node |
| Payloads cross the network too often | The least is twice from each server, 81 MB/s. They sent 87 to 109; the rest is the spare follower's copy of unfinished jobs |
| Entries are not pipelined | They are: the trace has one every 3.5 ms, whatever a commit takes |
| Socket buffers | The kernel counted 0.2% of the time or less as limited by either end's buffer |
| The congestion control | Reno in place of BBR gave round trips of up to 67 ms against 32, and a p99 of 182 against 96 and 301. No gain |
| One stream a follower is too slow | Built, and no gain: see below |
| The spare follower's catch-up adds traffic when the network is slow | It adds a tenth. Holding it back regardless gained nothing: see below |

One stream of a plain transfer carried only 71 to 118 MB/s, a follower needs 40, and in the first trace entries took 11 to 50 ms to arrive while answers took 6. I took that for the cause, and built [a stream that runs over eight connections](three-machines-striping.patch) by turns (on 88225cbf).
Two runs of it were no better. The machines drift too much to compare runs, so one run then changed its mode every 4 s, six times round:

| Connections | The spare follower | Enqueue p50, p90 | p99 of each window | Replicated, MB |
|---|---|---|---|---|
| 1 | As it is | 27, 53 | 66 to 593 | 3,497 |
| 8 | As it is | 30, 61 | 60 to 1,416 | 3,513 |
| 1 | Trails unless the other takes 100 ms | 29, 60 | 98 to 516 | 3,210 |
| 8 | Likewise | 29, 57 | 61 to 809 | 3,111 |

Neither was kept. Striping may yet pay on a network that limits each flow and not each machine, as some clouds do.

## The floor

[A bare program](three-machines-bare.java) sends the same bytes over the same four crossings, syncs them at one follower, and hands each job to a worker. It has no queue, no brownout and no third copy. It ran on the same six machines,
in the ten minutes before Tidewater did. Times are enqueue p99 in ms, with the range over the generators.

| Jobs/s | Bare | Tidewater, `brownout-short.json` | A server sent, MB/s |
|---|---|---|---|
| 11,250 | 14 to 22 | **65** (void) | 25 |
| 22,500 | 20 to 33 | **64**, on new JVMs | 50 |
| 45,000 | **298 to 304**; with four streams **242 to 289** | **854** and **362** (both void) | 108 |
| 45,000, of 200 bytes | **26 to 114** | | |

With another machine as the first generator, the best that any bare client saw at 45,000 was 39 ms. A plain transfer in four streams, from all three servers at once, carried 119 to 157 MB/s a node at the start of the sitting, and 140 to 308 just before these runs.
So Tidewater's 108 is 77% of the slowest server's plain transfer.

**The target is missed, and these machines forbid it:** the bare program misses 25 ms at that rate every time. Where the machines are not at their limit, Tidewater's p99 was two to four times the bare one's. The brownouts and a starved generator are both in that figure, and were not separated.
