# One job a request, over HTTP and SQS

## The problem

A web tier in PHP or Ruby sends one job a request. On eight cores shared with the load, HTTP and SQS held 12,000 such jobs a second where the Java client held 40,000.
The aim was 45,000 a second through each, with a p99 of 25 ms. Nothing measured that with every job checked, so `bench` gained `--door` and `workloads/web-tier.json`.

## The result

`scripts/cpu-by-thread workloads/web-tier.json 20 30 --door DOOR`, on an idle 32-core machine, one run each, with the gateway of 0cf6099f on a slightly earlier server. Jobs are 2 to 8 KB and have IDs of their own, so two thirds belong to another node.

| Door | Jobs/s | Enqueue p99 | Server CPU a job, of which kernel |
|---|---|---|---|
| SQS | 45,160 | 10.4 ms | 257 µs, 98 |
| HTTP | 45,223 | 11.3 ms | 241 µs, 101 |
| Java, the calm of another workload | 45,000 | 10.4 ms | 89 µs |

The earlier code was not run on that machine, so **we do not know how much of the step from 12,000 is the 32 cores.**

On six cores of a busy machine, with producers and workers both at the door, `HttpLoad` ran flat out. One run each, and the later build also has the log's new writer, the new loops and the new codec.

| | Before: jobs/s, server µs a job | 15afb07d |
|---|---|---|
| SQS, one job of 2 KB in each send, receive and delete | 11,500; 321 | 13,100; 272 |
| SQS, ten of 5 KB | 16,400; 307 | 23,300; 177 |
| HTTP, a hundred of 200 B | 83,200; 62 | 137,800; 37 |
| A lone enqueue by curl, median | 1.8 ms | 1.0 ms |

So batches lost nothing by the single thread described below.

## The designs

SQS at 22,500 jobs/s, with three nodes that were told of 32 cores and shared 12 with the load. One run each, in one sitting. Like runs differ by about 10%.

| Design | Server µs a job | Gateway's threads | Enqueue p99, ms |
|---|---|---|---|
| [Each event loop sends its own jobs](single-jobs-each-loop.patch), as before | 308 | 170 | 33 |
| **Small enqueues are gathered in one client** | 290 | 160 | 30 |
| That, and [the loops take a beat from their joint load](single-jobs-shared-pace.patch) | 291 | 165 | 26 |
| That gathering, and [all requests go through the node's `Router`](single-jobs-router.patch) | 281 | 155 | 54 |

**Gathering.** With eight loops and three shards, nearly every job was a batch of its own. Now the loop that read a small request still parses and checks it, and one client for each token sends it.
[An earlier trial](gateway-clients.md) of a single client lost because the checks and MD5s ran on its thread too. The gain is 6%, most clearly in the threads that read producers: 22.5 µs fell to 16.3.

A hand-over to another thread nearly broke a promise. A `run_again` must not be sent if its caller's hang-up came with it, and the other thread could send it before the loop had seen that.
So the jobs leave only after the loop's reads.

**The pipe.** The gateway's client reaches its own node through a `Pipe`, which hands messages to an ordinary `ClientSession` with no codec, TLS or socket. Rights, turns and budgets thus apply unchanged, and the client alone resends.
All four rows have it. Its gain was not measured by itself; by estimate it is under 5 µs a job on three nodes. It also spares a node from having to reach its own advertised address.

**The router.** Passing everything on over the peers' connections leaves the gateway no socket to any shard. It saved 3%, which is within the noise, and had the worst p99.
Requests that are passed on also skip `EnqueueTurns`, put payloads in line with Raft's messages, and find a silent leader only after 600 ms. So the gateway still dials the other leaders.

## Smaller steps

Neither was timed by itself.

| Step | Why |
|---|---|
| A claim that holds no memory takes no lock | Each request took the budgets' locks about ten times, and all loops share them |
| The key that checks an SQS signature is kept for a second | Deriving it and parsing its date were 5% of a warm gateway's samples |

## A wrong guess: the JSON parser

In the first profile, turning a payload into characters and back was 12% of the gateway. We wrote [a parser](single-jobs-parser.patch) that goes straight to bytes, eight at a time, and used it for an hour. Then we timed it alone, on 5 KB:

| µs a request | No escapes | An eighth are quotes |
|---|---|---|
| Jackson | 3.1, 3.3 | 6.3, 6.6 |
| Ours | 6.3, 7.2 | 7.8, 7.6 |
| Ours, with a branch so that loads need not wait for each other | 3.2, 4.2 | 7.8, 8.2 |

That profile had been of code that was not yet compiled. Ours was taken out again. The figures in the sections above were taken with its slower form.

## The roofline, and what is left

An SQS send needs a read and a write of a socket, an MD5, a SHA-256, the parse and LZ4: by estimate 35 µs. The gateway takes 160, and no part of its profile has more than a tenth.
The likely cause is that eight loops of 1,000 requests a second each wake for every one, with cold caches. With one loop it took 83 µs, and the servers 190 in all, at a p99 of 42 ms. In three runs that other work disturbed, two loops took 90, four 117 and eight 111.
Fewer loops would also halve what a large node can take in handshakes. The next thing to try is to fill the loops in order, and use a further one only when the others are busy.

## Filling the loops in order

Three nodes of one run had one, two and eight loops, at 6,000 HTTP requests a second each on a busy machine. A request cost their gateways 65, 74 and 115 µs.

So connections now stay on as few loops as have room (`LoopsInUse`). A kept connection opens before its load comes, so it has to move. It does that between requests, and takes no input meanwhile, which keeps pipelined jobs in order (`Seat`).
All loops are taken up within 0.1 s of one being full, so a burst of handshakes still gets them all.

| One run, 10,500 requests a second a node | Gateway, µs | Wake-ups |
|---|---|---|
| Always eight loops | 98 | 1.35 |
| Filled in order | 94 | 0.84 |
| And gathering on a loop without connections | 88 | 0.69 |

**That is a tenth, where the first run promised 40%.** A loop is cheap only once it is so busy that it seldom sleeps, and we keep each under two thirds full for the sake of the tail. The floor of 35 µs is far off. With one loop, writing the reply is a quarter of the work and parsing a fifth.

Two first guesses were wrong:

- The first loop also accepted and gathered. It was 84% busy at 45,000 jobs/s, which kept all eight in use.
- A loop's CPU time does not show that it waits for a core or a disk. On a starved machine the busiest had 32% while enqueues took seconds. A review that comes late now counts as a full loop.

`HttpLoad` flat out, one run each, with all loops and then with filling: 192 connections of single jobs did 23,000 and 21,300 a second, 24 did 6,200 and 7,300, and batches of a hundred 94,000 and 154,000.

The whole of `web-tier.json --door http` passed on an idle 32-core machine at 9ae42abfd, with every job checked and an enqueue p99 of 9.4 ms.

### New connections

At 13,400 a second without TLS, one run on a busy machine had a p99 of 24 ms, and the earlier 73 did not return. No listen queue overflowed. The generator spent 18% of its time in `connect`, and its ports were being taken back from `TIME_WAIT`.
With TLS a third of the node's time on its sockets is inside BoringSSL, and the generator pays as much as the gateway, about 1.1 ms a job.

## A beat for the gateway

At 18d105af a job cost 239 µs over HTTP and 271 over SQS. The gateway's threads took 131 and 154 of that, and woke 0.8 times a job. The aim was three quarters.

The gateway's loops now have a node's two sets of sockets and its [beat](loops-and-beats.md). Callers are read on the beat, and shards' answers at once. The beat is a sixth of the time in which the average kept connection comes back, and at most 2 ms.

`web-tier.json --door http` from 20 to 30 s, on idle 32-core machines, one run a row. A blank row divides the two machines.

| | µs a job | Gateway; its wake-ups a job | Enqueue p50, p99, ms |
|---|---|---|---|
| Punctuation counted eight bytes at a time | 240 | 128; 0.8 | 4.1, 11.8 |
| And a beat of 1 ms | 226 | 117; 0.6 | 4.8, 11.9 |
| Of 2 ms | 214 | 109; 0.5 | 6.1, 13.4 |
| That on all eight loops, which would have let `LoopsInUse` go | 237 | 123; 0.7 | 6.0, 14.1 |
| | | | |
| 8e4e898a, with none of these | 237 | 125; 0.8 | 3.9, 11.5 |
| The counting and the beat of 2 ms | 215 | 104; 0.5 | 5.7, 14.0 |
| **And loops filled to 85%, not 65%** | **189** | 92; 0.4 | 5.8, 13.2 |

So the median pays 2 ms, as a Java producer's does, for a fifth of the CPU. A later pair on another machine gained [only a ninth](figures-at-a445ebd8.md#one-job-a-request). The counting was 2% of a profile, and by itself is within the noise.

What is left: the kernel takes 38 µs of the gateway's 92, and Jackson's reading of the payload about 12. The log's writer still takes 15, against 8 or 9 for Java producers. Each loop's jobs reach a shard separately, and the shard sees too few clients to have a beat of its own.
Having the gathering client wait for all loops, and the shard for all gateways, is the next thing to try.
