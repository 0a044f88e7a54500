# Figures from builds of 0.2.0

These have not been measured again. Each link has the method and the other runs.

| What | Measured | Machine |
|---|---|---|
| [Bytes written a payload byte a replica](write-once.md#single-reads-were-no-small-lane), in `bench depth --payload 5KB` | 1.05 as it fills. From fill to drain 0.97, 0.99, 1.02, 1.14 and **1.37** | Two runs busy, three idle |
| Draining that backlog from disk while 45,000 jobs/s arrive | 130,400, 113,000, 96,700, **79,100** and **45,400** jobs/s | The same runs |
| [A database at a tenth for 30 minutes](real-hour.md#half-the-hour-on-the-mended-code), with a node killed | None of 104 million small jobs lost, and 2.4 GB resident throughout. CPU a job **rose by 18%**, and healthy waits reached **235 ms** | Three separate machines |
| [At twice its capacity or so](past-capacity.md#on-real-processes) | Completes 91% of its capacity or more; **50 to 80%** on a busy machine | Three nodes on one to three cores |
| [Isolation in the dispatcher's model](slot-controller-rebuilt.md#results) | 15 of the 16 quickest scenarios pass 99 or 100 of 100 seeds. Of the larger ones, two pass about **85%** and two **under half** | Simulated time |
| [A million types; 100,000 queues](many-names.md#figures), on nodes of 1 GB | Peaks of 909 and 767 MiB. Stats take 1.1 to 2.6 s | Busy |
| [Three servers on separate machines](three-machines.md), `brownout-short.json` | They have passed at 11,250 jobs/s, and keep up with 45,000 at an enqueue p99 of **200 to 850 ms**. A bare program had 240 to 300 there | 8 cores each, on a slow network |
| [30 servers](scale-out.md#the-second-sitting), with small jobs | Keep up with 225,000 jobs/s, where ten clusters of three reach 270,000. Enqueue p99 is **32 to 46 ms** up to 90,000 | 4 cores each, on that network |
| 63 servers and 30,000 workers | Keep up with 270,000 jobs/s, at an enqueue p99 of **48 ms** | The same |
| 1,000 nodes of one core | Ready in 52 s. The longest wait was 190 ms | 25 nodes to a machine |
| [One Node.js worker; one in Python](slow-pollers.md#figures), with jobs of 64 B | 29,000 to 38,000 jobs/s; 8,800 to 10,400 | 25 cores |

The Java client, HTTP and SQS, TLS, 50 million waiting jobs, bulk controls, idle workers and resizing were [last measured for ff5f4c3](figures-at-ff5f4c3.md).

## Its misses

| Aim | Result |
|---|---|
| A brownout of a full hour | [At half the rate](real-hour.md#the-whole-hour-at-half-the-rate), with a node killed, none of 103 million jobs was lost or refused. It missed its limits on latency. The full rate has run for only half the hour |
| The Java client's CPU is halved | It [fell by 28%](threads-by-load.md) |
| Each isolation scenario passes 99 seeds of 100 | Several do not, as shown above |
| Three machines pass at 45,000 jobs/s, and 30 at 70% of ten clusters of three | Three pass at a quarter of that. The ten clusters passed once, at 45,000, and 30 never |
| 450,000 jobs/s with 30,000 workers | Every job finished in time, with an enqueue p99 of 6.7 s |
| A flood leaves other senders a p99 of 100 ms | [111 ms](enqueue-turns.md#a-smaller-queue-for-light-senders) |
| Service returns 5 s after every node loses power | [6.6 s](power-loss-start.md#starting-sooner) on one machine |
| Among 1,000 nodes, no call for stats takes over 1 s | The first five took 1.1 to 3.0 s, and later ones under 0.8 |
