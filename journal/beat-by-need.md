# A beat by need, and packets that say nothing

## The problem

On [real machines](where-the-time-goes.md) sending took twice the CPU that computing did. A server of two cores spent 400 µs on a job, where full batching needs 110.
The aims were to remove the packets above the floor, to make a starved node cheaper, to halve a light load's cost at the same latency, and to bring one job a request to 0.75 of 18d105af.
**Packets fell by a tenth, and a starved node's CPU by a sixth for much latency. The other two aims are missed.**

Runs are `steady.json` with the stated rate and clients, on three nodes that were told of two cores. They shared four cores with the generator, on a machine that was full of other work.
Times are therefore high, and like runs differ by 10% or more. Nothing was timed on an idle machine.

## What a job sends

A scratch build counted writes by their messages, and `ss` each socket's segments. 5,000 jobs/s from 300 producers to 333 workers give a node the traffic that it has among 27. One run, of 078c51e76.

| For each job | With data | Bare acknowledgements | Floor |
|---|---|---|---|
| Enqueue; its answer | 0.99; 0.98 | 0.94 from the producer, 0.06 from the node | 3 |
| Reports; deliveries and confirmations | 0.38; 0.38 | 0.44 | 0.5, with four slots a worker |
| Probes and their answers; signs of life | 0.04; 0.05 | Counted above | 0 |
| Entries; Raft's answers | 0.18; 0.19 | 0.22 | 0.3, one of each a beat |
| Feeds, demands, heartbeats and the rest | 0.18 | 0.05 | 0.1 |
| **All** | 3.4 | 1.7 | **3.9** |

The servers made 6.7 system calls a job: 2.0 reads, 2.0 writes, 1.0 polls, 0.8 futexes, 0.6 on the log's files and 0.2 wake-ups. Their threads slept 1.35 times.

**A producer that sends little costs three packets, and TCP allows no fewer.** Linux holds its acknowledgement of the answer for 40 ms, and its next job for that node comes after 180.
Only datagrams would save the third. Sending all jobs through one node would trade it for a hop that has nothing to batch. Neither was built.

## The steps

| Step | What it gains by itself |
|---|---|
| Raft's answers go back on the entries' connection (`WayBack`) | Bare acknowledgements fell from about 0.5 for each such message to 0.1, in one run each. On a network of 1,500-byte packets entries are acknowledged at once, so expect half of that |
| `Enqueued` and `Settled` want no sign of life | Clients' beats fell from 0.043 a job to 0.007, in one run each. A client that sends a node less than a job a second had one for nearly every job |
| A light load gets a beat of 2 ms | See [below](#light-load) |
| The beat grows while the thread is late for it | See [below](#a-starved-node) |
| A proposal waits half a beat at most for a shared sync | Not measured alone. It waited up to a tick, and a light or slower neighbour has no entry for some beats |
| Probes wait for as long as answers have lately taken (`AnswerTime`) | See [below](#probes) |
| A rare call cancels its alarm | At 8 jobs a second, a generator's I/O threads woke 6.42 times a job against 7.17, its worker's share included. One run each |

### A starved node

Most of a node's cost is paid for each beat. Six real servers' log threads took 0.27 of a core at 3,400 jobs/s and 0.40 at 9,400.
Lateness for the beat needs nothing of the system, and includes stolen time, the wait for a core and long rounds.

5,000 jobs/s as above, from 12 to 20 s, in turn. The later build also has others' changes of that day.

| | Servers, µs a job | Wake-ups | Packets | Enqueue p50, ms | p99, ms |
|---|---|---|---|---|---|
| 078c51e76 | 411, 377, 428 | 1.44, 1.52, 1.31 | 5.5, 5.6, 5.3 | 7.9, 6.8, 9.3 | 29, 23, 32 |
| 0882acc65 | 323, 329, 352 | 0.69, 0.79, 0.67 | 5.0, 5.0, 4.9 | **17, 15, 19** | 39, 34, 50 |

**That is a poor trade for nodes that were keeping up.** The first rule (0a0f13b83) allowed 16 times the lateness, and gave a beat of 8 ms and a median of 11 ms in one such run.
On 27 real servers of two cores, with `WayBack` and a new planner, it took the log's writer from 0.13 to 0.08 of a core and its loop from 0.25 to 0.24, at an enqueue p99 of 90 ms against 93. That was one run each.
Since the loop gained so little, 0882acc65 made the rule half as keen again, and let it take twice the share of a visit. That was landed on an estimate, and measured only afterwards.

Our wrong guess was that lateness shows a shortage. A lone node with cores to spare was 0.25 ms late on this busy machine, and those above about 0.75. A better rule would also ask how busy the cores are.

### Light load

1,200 jobs/s from 8 producers to 80 workers, from 15 to 25 s, in turn. Warm nodes were not measured.

| | Servers, µs a job | Without the compilers | Packets | Enqueue p50, ms | Wait p50, ms |
|---|---|---|---|---|---|
| 18d105af | 1,407, 1,464, 1,452 | 1,219, 1,228, 1,244 | 13.4, 13.5, 13.2 | 3.3, 3.2, 3.7 | 5.6, 5.5, 5.9 |
| 078c51e76 | 1,624, 1,585, 1,601 | 1,369, 1,344, 1,340 | 12.2, 12.8, 13.1 | 5.4, 4.3, 3.8 | 7.5, 6.5, 6.1 |
| 0882acc65 | 1,491, 1,405, 1,390 | 1,146, 1,097, 1,045 | 8.5, 8.5, 8.2 | 6.1, 6.2, 5.8 | 9.4, 9.9, 10.4 |

So it halves the wake-ups and saves a third of the packets, but only a ninth of the CPU, and **it does not keep the latency**. [An idle machine](light-load.md) had promised 28% for 0.6 ms.
Here the dispatcher's beat may have grown with lateness too. `LIGHT_READS_PER_SECOND` of 500 takes the light beat back.

In a profile at that rate the loop's ticks were 14%, its writes 14%, its reads 9% and its polls 8%, and the rest was flat. Thresholds a fifth as high for the optimising compiler, or none of it, showed no gain in one run each.

### Probes

Once answers took over 100 ms, each call caused a probe, and clients in search of a leader asked again as soon as they were answered. In `PastCapacityTest` on 12 nodes we saw that keep a team without a leader for minutes, in one run of a draft of this change:
its nodes spent their time on probes and echoes, and their votes presumably came too late. We have not shown that this cannot recur.

Now a probe waits for one and a half times what the node's answers take, and the next for four times what the last stood in line.

| `PastCapacityTest` on three nodes, seeds 1 and 2, with two samples | Jobs done in the overload | Dials |
|---|---|---|
| Without | 52,123, 52,314 | 984, 820 |
| With | 69,381, 69,630 | 505, 679 |

That test offers twice the capacity that it finds, which rose from 720 to 871. Every message costs the same there, so real nodes will gain less.

A link that loses packets passes for a slow node. `LargePacketTest`'s producer had not left such a link after 10 s on 43 of 200 seeds before, on 66 with the quicker of two samples, and on 52 with the quickest of four, which was kept.

## Taken back

Two of those steps cost more latency than their CPU was worth, and are no longer in the product. The keener rule of 0882acc65 doubled the median enqueue on nodes that were keeping up, so the first rule stands.
The light load's beat of 0a0f13b83 saved a ninth of the CPU for 1.5 to 2.5 ms, where the aim was to keep that latency. Both are in those commits. What is left was not timed again.

## Left out

**[Spreading clients' timers](beat-by-need-spread.patch).** Workers that connected together all probe in the same moment every 30 s (`Peer.upkeep`), and those whose jobs hang together renew together.
In `PastCapacityTest` each such burst holds enqueues up for 75 ms. The patch ends both, and the rate that the test finds to be within its limits then rises from 372 to about 700, because its search had always stopped at a burst.
At half of that, seed 1 has an enqueue p99 of 44 ms after the overload, against a limit of 25. Nodes were still probing their links then, so work may not have been given back. That must be traced first.
Without the patch the same assertion fails whenever its four seconds happen to hold a burst.

**[Shards that follow a busy gateway's beat](beat-by-need-gateway.patch).** Over HTTP a shard sees only a few clients, and has no beat. The patch, which applies to 1612aaa9a, gives it the beat of its own node's gateway, once that takes 30% of a loop.
By estimate it saves a tenth of the CPU for 1 to 2 ms. Four cores cannot load a gateway that much, so it is neither measured nor tested. Time it with `scripts/cpu-by-thread workloads/web-tier.json 20 30 --door http` on 32 cores.
In a profile at 6,000 requests a second the gateway was flat: 16% writing, 16% reading JSON, 13% its client and 8% polling.
