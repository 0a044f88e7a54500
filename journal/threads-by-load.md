# As few threads as the load allows

## The problem

A job cost the three servers 128 us at 45,000 jobs/s with no backlog, and 403 us at 9,000. The aim was 60 us through `brownout.json` at scale 2. Bare sockets and bare replication put the floor near 40.

A profile of `steady.json` at scale 1 gave, in us a job:

| Where | us | Of which |
|---|---|---|
| Sockets of producers and peers | 32 | 19 in the kernel |
| Sockets of workers | 26 | 14 in the kernel |
| Consensus, log and relay | 24 | No part over 1.5; nearly all cache misses |
| Dispatcher | 11 | |
| Log writer | 8 | |
| The compiler, reads and the collector | 14 | |

Across all of those, going to sleep and waking took over 8, copying payloads 1.7, and checksums 0.8.

Unless it says otherwise, each figure here is `steady.json` on an otherwise idle 32-core virtual machine, with three nodes and the generator, over 6 to 8 s, and with at most 1% of the time stolen.
`scripts/cpu-by-thread` prints them. Like runs differ by about 8%, so small changes were switched on and off within one run.

## What was tried within one run

At scale 2, without the compiler's threads. Each row is two windows of 3 s.

| Step | Servers | Generator | Enqueue p99, ms | Kept |
|---|---|---|---|---|
| Writes go straight to the socket, from a buffer that stays in the cache | 95 | 113 | 13 (and 780 while still cold) | Yes |
| Workers group completions while slots are to spare | 96 | 115 | 15, 12 | Yes |
| And the workers' side has rounds of 3 ms | **87** | 113 | 13, 13 | Yes |
| And the log's I/O threads 1.2 ms | 86 | 114 | 21, 16 | No |
| Or the log's own thread 1.2 ms | 85 | 112 | 15, 15 | No |
| Or 3 to 4 ms between entries | 89 | 116 | 14, 17 | Only for a crowd, below |
| Or the client has rounds of 1.5 ms, and the generator's timers 0.5 ms | 84 | **96** | 13, 14 | Yes |

The row before the first was spoilt by a cold start. On a busy machine at scale 1, writing straight took the socket threads from 68 to 64 us and the client's from 87 to 82.

Grouping completions took the packets of a job from 4.2 to 3.5, and at first saved nothing: the threads had less to do in each round, so they woke more often for each job. It paid only together with longer rounds.
The dispatcher decides both, by Little's law: a delay of d takes d times the rate of starts in slots, and it may take an eighth of the free ones and a fiftieth of the busy ones. A full fleet of quick jobs thus gets none.
A held completion made quick types look 25 ms slower, so the worker now says how long it held it.

## Run to completion

| Scale 1 | Log side | Workers' side | Enqueue p50, p99 |
|---|---|---|---|
| Four I/O threads and one for the state machines, on each side | 69 | 28 | 11, 19 ms |
| [One thread a side that does it all](threads-by-load-always-one.patch) | 48 | 24 | 8, 15 ms |

That was the largest single gain, and more than we expected, since it removes only queues. But one thread was then 71% busy at scale 1, and at scale 2 the run had not ended after 170 s.

So a node moves between the two. It measures each thread's busy time, gives up one I/O thread at a time while the rest would be under 65% busy, and at last hands the state machines to the one that is left.
When any thread passes 80%, it takes them back and doubles the I/O threads. A connection moves when it is next used. At scale 0.2 that gives 256 us against 311 for a node that is kept spread out.

## Light loads pay for entries

At scale 0.2 a node began an entry whenever the last had committed, and the log writer alone cost 80 us a job. A fixed gap between entries would make a lone caller wait, and halve the rate of a few synchronous ones.
What tells those from a crowd is not the rate but who is waiting: if most senders already are, no company can come. So an entry waits up to 4 ms only while under a sixth of the recent senders are in it.
The log writer fell from 80 to 54 us, the whole from 274 to 256, and the enqueue p99 rose from 5.4 to 7.2 ms.

The threads' own pacing had the same flaw: it began only at 8,000 events a second, to spare a lone caller. It now also begins at 2,000 jobs a second from 40 senders or more. In a later sitting that took
scale 0.2 from 209 to 188 us, and the enqueue p99 from 6.3 to 8.6 ms. The probe for slow nodes subtracts these rounds, or a node that dispatches would look slow beside its standby.

## What lost, or was not built

| Candidate | Result |
|---|---|
| [io_uring through Netty](threads-by-load-io-uring.patch), with a ring of buffers | On the servers 89 us against 87, or 109 against 95 without the grouping. Netty's channels cannot change threads there, so producers shared the workers' threads. In the generator 83 us against 87, which is within the noise. The cost is in TCP and in cold caches, not in entering the kernel |
| Two I/O threads a side, not four | 82 against 87, but a lower ceiling. Spreading by load has the gain without it |
| Generational Shenandoah with huge pages | 80 against 87, but the generator, which had not changed, was as much cheaper in that run |
| G1 with huge pages | Fell seconds behind at scale 2 |
| Payloads that stay in their buffer | Not built. Every copy and checksum together is 2.5 us, and it would put reference counts into the state machines |
| Forbidding the compiler to throw code away (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`) | A log showed hundreds of methods thrown away as the load changed shape. But on `brownout-short.json` at scale 1.5 it gave 121 us and an enqueue p99 of 79 ms, against 113 and 57 |
| Several log threads a node | Not built, for lack of time. It is the next step: see below |

## Where it ended

| us a job, one run each | ff5f4c3 | After, with others' changes of the same days |
|---|---|---|
| Servers at scale 1 | 128 | 87 |
| Servers at scale 0.2 | 403 | 256, before the last pacing above |
| The Java client's threads at scale 1 | 88 | 63 |

The aim was missed. `brownout-short.json` at scale 1.5 costs 113 to 115 us with the machine half idle, and fails with an enqueue p99 of 57 to 58 ms, nearly all from the seconds in which spilling or a drain begins.
At scale 2 it fell seconds behind in the recovery. The log's one thread needs 24 to 30 us a job, which at 30,000 jobs/s a node leaves no room for a drain, and its profile has no peak to cut.
So a higher scale needs several log threads a node. Even then the sockets alone take 48 us, as a full fleet reports and is refilled one job at a time.
