# Where the time went, and the tails

Every figure here is one run on a 32-core VM whose other half was busy with other work, with all three nodes on one disk. Like runs
differed by 30%, so only the large steps mean much. Profiles are from async-profiler. "Recovery" is the 20 s after everything
was slow: 45,000 jobs/s arrive while 90,000/s drain.

## 1. The first version could not hold 45,000 jobs/s

`steady.json` fell behind at once, at 227 us of CPU a job, with enqueue p99 at 198 ms. Once behind, it stayed behind, because a
backlog made each job dearer: the collector took 24 to 32 us a job. A hot job was seven objects in two large hash maps. Each write to
those maps dirtied a card in the old generation, and each job that waited was copied until it was promoted.

**Fix:** hot jobs became rows of `long`s in pages, only the leader indexes them by ID, and the relay lists waiting ones as bare
numbers. With pacing (below) and huge pages in the same step, the run kept up at 155 us, and the collector fell to 1 us.

## 2. Waking threads

A job crosses about ten thread boundaries, and each wake-up costs more than the message. Busy threads now sleep on a timer between
rounds, so nobody has to wake them. The peers' harness, at 45,000 jobs/s:

| Round | CPU a job | Enqueue p50, p99 |
|---|---|---|
| None | 131 us | 2.6, 6.6 ms |
| 300 us | 111 us | 4.2, 6.7 ms |
| 700 us | 106 us | 5.4, 7.9 ms |

400 us was chosen, and it switches off below 8,000 events a second so that a lone caller never waits. The hope was to halve the
cost. It did not, since what remains is system calls that no server-side batching can join: each of 300 producers and 3,000
workers sends one job at a time. Flat out, where clients batch, the same code costs 56 to 63 us.

Holding a worker's confirmations for up to 30 ms so that they share a write should save about 0.6 writes a job. It measured 152 us
against 155, which is within the noise. It was kept on the arithmetic, not on that figure.

## 3. Recovery stalled enqueues for up to two seconds

Three causes, found one behind another:

| Step | Enqueue p99 while spilling | In recovery |
|---|---|---|
| G1 paused for 25 to 50 ms, copying buffered payloads. With ZGC instead | 210 ms | 1,275 ms |
| Spill files synced a megabyte at a time, one writer a node | 22 ms | 485 ms |
| Files freed in steps, more of the log usable, and draining takes turns with enqueues | 28 ms | 63 ms |

The collector was the first guess, and the wrong one: the log said that syncs of the write-ahead log took up to 160 ms. They were
queued behind 64 MB spill syncs, and later behind the discards that follow deleting such files. ZGC stayed for large nodes, since a
25 ms pause is the whole budget; flat out the two collectors were level (122,000 and 121,000 jobs/s).

The last cause was the node's one thread. A drain runs as fast as that thread can go, so its inbox always held thousands of
outcomes, and an enqueue stood in that line at every hop. Workers' messages now have their own queue and a time slice.

Relay messages went into that queue at first, heartbeats among them. When an overloaded run wrote off live dispatchers, that was the
suspect. Moving them back cut the reruns from 8,501 to 5,552 on 12 cores, so it was not the whole cause: with threads that starved,
consensus lost its majority too. They stay out of it all the same. The recovery figure above predates that move.

## 4. What was left

The node's thread is the limit. Its profile is flat: no part takes more than 1.4 of its 24 us a job, and nearly all of it is cache
misses in look-ups by type, sender and connection. With 3,000 workers a dispatcher's node saturates near 60,000 jobs/s, so a queue
now widens at 50,000 rather than 80,000. Flat out, the limit looks like the one disk: 120,000 jobs/s is 1.9 GB/s of synced writes.

## 5. One read a round

With the [trailing follower](trailing-follower.md), 272,000 jobs/s went through flat out, yet 130,000 at a fixed rate had an enqueue p99 of 53 ms. We suspected the disk, then the
follower's 80 ms delay, since the worst times were always just over 80. Timing both showed a disk 60% busy and no stuck commit, but followers with round trips of 40 ms.
`ss` then showed up to 16 MB waiting in their sockets.

Our allocator of read buffers had Netty's default of one read a round, where its own channels use 16. With rounds paced at 600 µs, a connection took about one frame in two rounds.
Flat out the frames are large, so it never showed. With 16 reads a round, on 20 cores, in single steps of 10 s:

| Offered, jobs/s | Enqueue p99 before | After |
|---|---|---|
| 160,000 | 56 to 64 ms | 9.9 ms |
| 200,000 | 65 ms | 11.5 ms |
| 240,000 | | 18.2 ms |

## 6. A convoy in the Java client

One asynchronous producer of 64-byte jobs was slower than HTTP in batches, though no thread was saturated. The client flushed after 4,096 tasks, so its whole window of 4,000 jobs travelled
as one batch, and each stage idled while another had it. Two runs each, in jobs/s: 203,000 and 203,000 at 4,096; 290,000 and 296,000 at 512, which we chose; 340,000 and 255,000 at 128. Jobs of 5 KB showed no clear change.

[two-threads.md](two-threads.md) and [log-writes.md](log-writes.md) have more. Still not tried: encoding a job's record on the
I/O thread, overlapping the log's encoding with its previous sync, and io_uring for the workers' sockets.
