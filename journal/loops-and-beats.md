# Loops that own their sockets, and a beat for clients

## The problem

A calm enqueue took 8 to 9 ms, where a bare design with the same syncs took 2.8. Every thread [slept between rounds](pacing.md), so an enqueue waited at each of about ten steps, and then up to 4 ms for its entry.
Four mechanisms decided those waits and [moved work between threads](threads-by-load.md): `PacedIo`, `ThreadPlan`, `WorkerPace` and `Crowd`. We also expected 12 to 17 µs a job from replacing them. That did not come.

Figures are `steady.json` over 6 to 8 s, on three nodes, with CPU summed over them and the compiler included. *Shared* is 12 cores of a busy machine at scale 0.6, where like runs differ by 20%.
The generator's CPU shows how slow the machine was in each run. *Quiet* is an idle 32-core machine. A row is one run unless it lists more.

## The design

Each loop stays on one I/O thread. That thread has two epoll sets: all its sockets, and only the peers'. Between beats it waits on the second, so peers and the disk are heard at once and no client can wake it.
Both sets are Netty's own, so TLS and Java's selector work unchanged. Nesting one set in the other would have needed Netty's private descriptor.

The beat is `Crowd`'s idea moved to the sockets: wait only while most clients are elsewhere. It is a share of the time in which the average connection comes back, so a few callers that wait for their answers get little or none.
An entry is sealed right after the read, or the two waits would add up. Beats fall on the wall clock, which lets a node's groups share a sync.

## What it gains by itself

Its parent, 51be78f4, against that with only these changes. Shared, alternately, with the threads of an 11-core node. Both begin an entry every 4 ms.

| | Enqueue p50, ms | p99, ms | Servers, µs a job | Generator's clients | System calls a job | Wake-ups a job |
|---|---|---|---|---|---|---|
| Before | 7.8, 8.5 | 16, 20 | 102, 119 | 68, 76 | 3.8, 3.8 | 0.44, 0.46 |
| After | 7.1, 6.8 | 14, 11 | 105, 105 | 66, 67 | 3.7, 3.7 | 0.50, 0.51 |

So it gains a millisecond or more at the median, a shorter tail and less code, and **no CPU**. The old plan had already gathered a calm node on one thread a side, and hand-offs in batches cost little.

## The length of the beat

| Producers' beat | Shared: p50, ms | Servers, µs | Of which the log's writer | Generator's clients |
|---|---|---|---|---|
| 2 ms | 5.7 | 120 | 18.5 | 68 |
| **4 ms** | 6.1 | 88 | 9.9 | 54 |

The machine was slower in the first row. Other runs at 2 ms had medians of 4.6 to 5.1, and at 4 ms of 6.3 to 7.2. Quiet at scale 1, 2 ms gave a median of 4.6 and 89 µs.
We put the difference at 1 to 2 ms against 10 to 20 µs. The cost of an entry is fixed, so it weighs most on small machines: two-core nodes at scale 0.2 took 238 µs with the short beat, against 234 before any of that day's savings.
CPU is what limits the scale, so 4 ms was kept. `BEATS_PER_PRODUCERS_VISIT` of 6 gives the other.

Where an enqueue's 6.7 ms then go, from the phase of each event within the beat (shared):

| Waits for the beat | Read and proposed | At the follower | Synced there | Answer read | Applied | Reply written | In the client and the generator |
|---|---|---|---|---|---|---|---|
| 2.1 | 0.65 | 0.35 | 0.95 | 0.45 | 0.3 | 0.3 | 1.6 |

## Which sockets get threads

Quiet, with the first version's beats. These runs were taken 14 s after the start and paid about 20 µs to threads that are not listed, so compare only the rows.

| Threads beside the two loops | Scale 1: p50, p99, ms | µs a job | Scale 2: p50, p99, ms | µs a job | The log's loop at scale 2, µs |
|---|---|---|---|---|---|
| None | 7.4, 21 | 127 | 236, 3,152 | 92 | 32, full |
| **Producers 1, workers 2** | 5.7, 15 | 128 | 8.3, 20 | 96 | 24 |
| And [one for peers](loops-and-beats-peers-thread.patch) | 5.8, 12 | 130 | 8.0, 28 | 96 | 21 |

Clients' threads cost about 5% and carry twice the load, so a machine with the cores always has them. That is why no plan by load is needed. A thread for peers spends 7 µs to relieve the loop of 3.
Without it a loop cannot run well while its peers go unheard, so the probe for that went too.

## Does Netty stay?

We built [reads that go round its channel and pipeline](loops-and-beats-around-netty.patch). Writes already did. By profile, with the second run scaled by its other costs, the way from epoll to the decoder fell from 3.0 to 2.0 µs a job, or 1% of the whole.
All that is left of Netty's loop, with our own, is 2.3 µs. So a transport without Netty could gain about 3 µs, and would need its own TLS and its own fallback for other systems. We did not build that one. Netty stays. Those reads were [taken up later](packets-of-a-job.md#fewer-objects-on-the-way).

## Wrong guesses

- **That a caller who waits for each answer comes back soon.** It does not if it visits other nodes in between, and the beat then fed on itself. We had measured only open crowds. [cost-of-size.md](cost-of-size.md#callers-that-wait-for-each-answer) has the cure, and what such callers still lose on three nodes.
- **One rule for producers and workers.** While slots are to spare a dispatcher refills the same few workers, which so come back at once. Their beat fell to 1 ms, and their side cost 33 to 38 µs. With the slack of deliveries as a floor it is 8 ms, and 21.
- **A thread for producers only from eight cores.** One four-core node at 36,000 jobs/s (shared) then had its log's loop 85% busy and a median of 23 ms, where the old plan gave 10. With the thread they are 52% and 7.8 ms, for 64 µs against 55.
- **Waking a thread for its first write.** It slept again before the round's last. Waking it once after the round took the workers' threads from 0.08 to 0.06 wake-ups a job, with no gain in CPU that we could measure.
- **Shorter rounds in the client,** 0.5 ms for 1.5, gained nothing in one noisy run.

## What is left

Calm, a job costs 89 µs against the bare design's 31. The kernel's work on clients' sockets is about 25, and only fewer messages can cut it. A lightly loaded node's profile is flat and cold: at 1,600 jobs/s it wakes four times a beat, and ticks are an eighth of the log's loop.

`brownout-short.json` at scale 2 fell behind in its recovery, at 69,000 jobs/s taken in. The servers took 143 µs a job and the generator 166, which at the full rate is 28 of the machine's 32 cores.
A later quiet run, at 15afb07d, left a third of the machine idle and still fell behind. The log's loop was 82% busy, producers' 53%, workers' 42% and the dispatcher's 36%. **So the log's loop is the limit.**
The drain did not give way either: 171,000 jobs/s finished while the enqueue p99 was over 100 ms. We did not find why. `DrainGovernor` sees only the time after an enqueue has left the inbox, so look there first.
At scale 1 that commit passes `brownout.json`, with a p99 of 13.1 ms and 97 µs a job.

To give a node several log loops that share nothing, each would take whole shards, with its own write-ahead log, share of the quota, relay and connections to peers. Control would stay on the first.
A producer's connection carries all of a node's shards, so the producers' thread would sort its batch by loop. The hard parts are the one log and index that a node's replicas share, and a split that crosses loops.
It saves no CPU, and brings back a sync for each loop. A machine that large can run two nodes today, which is the same design. A cheaper first step is to move catch-up's connections to the workers' threads.
