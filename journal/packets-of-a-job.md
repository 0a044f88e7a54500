# The packets of a job, and its way through the sockets

## The problem

Clients' sockets took 37 of a job's 103 µs, for 4.2 packets, and the aim for the whole was 62 µs. On small machines packets run out before CPU does. **The steps here saved about 5 µs over a brownout, by our estimate from their parts, so that aim is missed by far.**

Unless it says otherwise, a run is 37 s of `brownout-short.json` with one stall of 8 s, on three nodes and 12 cores of a busy machine, at about half scale. Figures are for each arriving job, and a recovery finishes two for each.
Like runs differ by 20% in time, so trust the counts.

## What is sent

A scratch build counted reads by their messages, at scale 0.25. One run of 1168b817e, which was short of cores in the recovery and so grouped more than it would have.

| For each job | Enqueues, answers | Reports | Deliveries | Lone confirmations | Probes, answers | Peers | Bare acknowledgements | Packets |
|---|---|---|---|---|---|---|---|---|
| Calm | 1.67 | 0.38 | 0.29 | 0.07 | 0.04 | 0.14 | 0.81 | 3.61 |
| Stall | 1.60 | 0.15 | 0.09 | 0.09 | 0.06 | 0.18 | 0.84 | 3.21 |
| Recovery | 1.45 | 1.33 | 0.69 | 0.29 | 0.05 | 0.10 | 1.65 | 6.01 |

By a profile with kernel stacks, the answer to an enqueue takes 8 µs, of which 4.4 are loopback delivering it. Reading the enqueue takes 2.6. The servers' bare acknowledgements to clients take 1.6 when calm, and 2.7 to workers alone in a recovery.
A producer sends to each node only every 20 ms, so nothing can join its packets. That leaves the workers'.

## Grouping reports in a recovery

Workers grouped their reports only while slots were free, and only for jobs that ended within the slack of their delivery. In a recovery the fleet is full, and a job takes 115 ms.
Most of that is spent in line at the downstream, where an idle slot costs nothing.

- Slack counts from a job's end, and grows by a third of the time by which jobs outlast their habit.
- A worker is refilled when its report is confirmed, and not when it arrives, so both share a write.
- A worker's turn in a brisk queue is 256 jobs, not 64. Each turn ended with a lone confirmation and a probe. Alone this took calm from 3.45 packets to 3.31, in one run each.

5dc05e5f6 against itself without these, alternately:

| | Calm: packets | Recovery: packets | Workers' threads, µs | Generator, µs |
|---|---|---|---|---|
| Without | 3.59, 3.60, 3.68 | 6.97, 6.43, 5.88 | 41, 37, 36 | 123, 114, 116 |
| With | 3.39, 3.42, 3.45 | 5.86, 6.15, 5.85 | 29, 35, 33 | 110, 111, 110 |

The last two runs without them also finished 7 and 10% fewer jobs in the window. On a 32-core machine at scale 1, 18f3bbd2d took the workers' threads in a recovery from 32, 31 and 30 µs to 30, 23 and 25. That version had no trials and more slack.

### What it cost, and the trial

**The first version cost a full fleet 14% of its rate** behind a downstream that is only slower, and has no line. We had landed it before writing that workload: 250 workers of 4 slots, and calls that go from 2 to 100 ms with no limit on their number.
Run times cannot tell the two cases apart. So `DownstreamLine` tries the other assumption for one second in eight, and compares how many jobs end. All dispatchers try in the same second, or one would see its share go to the others.

| One run each | Before | Always assume a line | With trials |
|---|---|---|---|
| Calls a second | 8,550 | 7,330 | 8,260 |

So such a fleet still loses 3%, and 14% for up to 8 s at first. A loss under 6% goes unnoticed. Behind a downstream that collapses, the rate was the same with and without.
There, three of six runs, of old and new code, stayed at 22% of its capacity. Each was overloaded from its first second, so we suppose that [the collapsed time became the type's habit](bugs/mild-overload-passes-for-normal.md). That overload was not mild: 2,000 slots, against a knee of 400.

## Fewer objects on the way

Plain sockets are read without Netty's pipeline (a7023c235), and a connection keeps its first two open requests in fields (00fae9c65). One node lacked both, in a different place in each of three runs. These are one node's µs in user mode, for each job of the cluster.

| | Producers' and workers' threads | The log's loop |
|---|---|---|
| Without | 5.1, 5.9, 5.8 | 14.8, 17.8, 16.3 |
| With | 4.1, 5.9, 4.8 | 14.6, 17.8, 16.1 |

That is about 2 µs a job over three nodes. On the 32-core machine the reads alone took those threads from 42.3, 35.7 and 34.9 to 37.4, 34.8 and 33.4.
The profile had promised 1.5 µs of the log's loop for the tables, and **no such gain could be measured**.

The balancer no longer looks at every type while no worker is wanted (8f1fed244). On that machine it took the dispatcher in a stall from 13.1, 10.8 and 9.9 µs to 11.7, 9.1 and 8.9.

## What lost

| Idea | Result |
|---|---|
| [Turn quick acknowledgements off](packets-of-a-job-quickack.patch) before each read | 3.29 packets against 3.31, for one more system call. Linux acknowledges the second small segment anyway, and most of the rest go by its 40 ms timer |
| The same for peers alone | On nine nodes, 1.31 bare acknowledgements a job against 1.29, in two noisy runs. Before every read it was 1.37 against 1.48, with more packets in all. It needs real machines |
| Pin each loop to a core | A quarter to two fifths of their wake-ups change cores, but the pinned node's log took 12.8 µs against 13.1 |
| Encode deliveries on the dispatcher's thread | On paper. It saves 2 µs of misses, and adds a copy and 1 µs to the one thread that cannot be doubled |
| Write the log past the cache when calm | In C, 80 KB and a sync take 140 µs of CPU against 175, or 215 against 295 in a new file. All sleep three or four times. It would save 1 to 3 µs, and send retries to the device |

## The roofline

Calm at scale 0.5, the kernel takes 12.5 of the producers' 16.5 µs and 5.5 of the workers' 9.9. So Java's part on clients' sockets is about 8 µs, and no line of it is over 0.5. A payload is copied as often as before: all copies together are about 3 µs.

What is left is paid for each beat. A node's threads wake 13 times in one, and on these virtual machines a wake-up costs both sides about 35 µs in all. With beats of 2 ms that is 14 µs a job at 45,000 a second.
So the aims for the median and for CPU pull against each other.

Peers' connections carry messages one way, so they are acknowledged by packets of their own. Answering an entry on the connection that brought it would save up to half of the peers' packets on a large cluster. It was [built later](beat-by-need.md).
