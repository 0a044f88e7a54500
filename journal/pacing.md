# Where a busy node waits

## The problem

At 45,000 jobs/s the peers' harness cost about 90 µs of server CPU a job, and at 240,000 only 31. So about three cores looked like a fixed cost of
waking threads, each of which [runs a round every 600 µs](hot-path.md). Those rounds are also most of the 5 ms that an enqueue takes, since it crosses eight of them.

## The options

- **Every thread keeps the pace.** What we had.
- **Wait only at intake:** [pacing-at-intake.patch](pacing-at-intake.patch). Clients' sockets are read once in 1 to 4 ms, peers get threads of their own, and everything
  after that runs at once, as one wave. We expected a third of the wake-ups and half the latency.

## Measurements

Single runs on 20 cores, beside other work. The machine's speed drifted by 40% during the half hour, so only neighbouring rows compare.

| Load | Design | CPU µs a job | Enqueue p50, p99, ms |
|---|---|---|---|
| Harness, 45,000/s | Every thread, 600 µs | 126 | 5.8, 8.4 |
| | Every thread, 1,500 µs | 95 | 11.9, 17.6 |
| | Intake, 4 ms | 102 | 5.6, 9.5 |
| | Intake, 2 ms, all nodes in step | 117 | 5.4, 8.7 |
| | Intake, 1.2 ms, easing off as events thin out | 134, 145 | 4.1, 6.4; 4.3, 6.7 |
| `steady.json` cut to 28 s | Every thread, 600 µs | 163 | 8.1, 12.3 |
| | Intake, 1 to 1.5 ms; four variants | 159 to 168 | 5.1 to 6.2, 9.1 to 14.4 |

The first runs with longer rounds showed no change at all. Longer rounds mean fewer events, and the pace eases off when events are few, so it had undone the experiment.

## What we learned

The fixed cost is not mainly the wake-ups. With under half as many, CPU fell by only a fifth to a quarter, and the node's own thread, which makes no system calls, still took
25 to 30 µs a job. Our reading, not confirmed with counters, is that a virtual core that has slept comes back to cold caches.

## The choice

Every thread keeps the pace. Waiting at intake buys either 2 to 3 ms or a fifth of the CPU, not both, and neither reaches the aims of 5 ms and of a third of Kafka's CPU.
It needs a second way of pacing, and its best figures also hold outcomes back for a timer that a lone caller would wait on.
