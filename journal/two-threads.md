# A second thread for the dispatcher

## The problem

`brownout.json` failed at 45,000 jobs/s on enqueue p99 (47 to 190 ms against 25), nearly all of it while a backlog drained. A drain
is a closed loop: it speeds up until some stage is saturated, and that stage's queue then stays full. Time slices had kept the drain
from starving enqueues on the node's thread ([hot-path.md](hot-path.md)), but both still shared it and four I/O threads, and an enqueue
crosses those ten times.

Figures are single runs on 24 cores of a machine whose other 8 were busy. Like runs differed by 15% in CPU. "Steady" is 8 s of
`steady.json` after warm-up, without the compiler's threads.

## What was tried

| Step, at 45,000 jobs/s | Server CPU a job, µs | Kept |
|---|---|---|
| One state-machine thread, 4 I/O threads | 109 | |
| Shenandoah with huge pages instead of ZGC | 119 | No |
| The dispatcher and workers' sockets on threads of their own | 118 | Yes |
| And refill a worker that has just emptied | 119, 94 | Yes |
| And rounds of 600 µs, on a queue that is three wide; 3 I/O threads of each kind | 95 | |
| The same with one I/O thread of each kind | 83 | No |
| With two, that do not pause between rounds while they have little to do | 94 | No |
| With three, and with two, on a narrow queue | 91, 84 | Three |

The split saved no CPU. What it bought is room: `steady.json` had fallen behind at 90,000 jobs/s, and now 22 s of it
held an enqueue p99 of 13 ms (with rounds of 1 ms).

**Huge pages were the first guess, and wrong.** The profile is flat and full of misses (`Long.equals` alone took 3.9 µs a job in the
client), and ZGC's heap gets only small pages here. Huge ones changed nothing, so the misses are of caches that go cold while a
thread sleeps, not of the TLB.

**Refilling.** Workers had been served longest-idle first, so all 3,000 were always cold, and a confirmation seldom had a
delivery to share a write with. Now, above 5,000 jobs/s, a worker that is three quarters empty goes first again, for a turn of 64 jobs. Writes to
workers fell to 0.32 a job, confirmations included. A slower queue still spreads its jobs evenly, as anyone watching would expect.

**Fewer I/O threads are cheaper,** since each wakes for every round however little it finds. One of each kind saves 13 µs but could not
carry a drain at twice the rate. Two were kept at first. But at 90,000 jobs/s they gave an enqueue p99 of 44 ms where three gave 23 (one run
each, the first with more waiting for the host's cores), so a node has one of each kind for every three cores. Connections can now change threads, so a node could fill one thread before it starts the next. That
was not built: it gains nothing at the rates where CPU is short.

**Priorities did nothing.** Nearly a third of the time in slow rounds was spent waiting for a core. Yet with background threads at nice
8, enqueue p99 in a drain was 193 ms; with short scheduler slices for the log's threads, 95 ms; and with neither, 53, 67 and 192 ms.

## How it is split

The dispatcher already met the rest of a node only through messages, so the simulator still runs both sides on one thread and loses
no interleaving that matters. The log side's few direct questions (statistics, a new map) take the dispatcher's lock.

One `ClientLink` under a lock was rejected on paper: statistics take the link and then the dispatcher, and a delivery takes them the
other way round. Each connection has a link for each side instead. A worker takes the answer to its next request as proof that its
subscription was read, so on a worker's connection other requests pass through the dispatcher's queue first.

A connection starts on the front threads and moves to the log's once it shows itself a peer or a producer. The first version moved
workers the other way, and 3,000 of them connecting at once then held up replication. A test that moves connections back and forth
under load found that Netty forgets a write that is waiting for room, so a connection now moves only when it has none.

## The spill's share

Sampling the node's thread whenever a round passed 4 ms put over a third of the samples in choosing and adopting spill files: 20,000 jobs
at a time, each an object and several look-ups, for 10 to 30 ms. Smaller files would have shortened the runs that a drain reads.
Adopting in slices would have left jobs both hot and cold. So a spill now names rows in place, the relay moves one cursor for each type,
and the leader's ID table sheds its entries two at a time as new ones come.

## Weighed and not built

A governor that slows the drain while enqueues are slow. To clear the workload's backlog in time it would have to allow 1.6 times the
arrival rate, and the downstream allows only twice it, so the governor could shed a fifth of the drain at most.

## Where it ended

`brownout.json` passes at scale 1 with an enqueue p99 of 16 ms. Its CPU a job did not move (160 µs on the idle machine, as at `first-working`): what
batching saved, the extra threads' wake-ups spent. At scale 1.25 half the cores are idle, and the tail comes with the shared disk slowing to 3 ms a
write some 30 s into the spill. So the next gain is in writing less while a backlog drains, or in a disk for each node.
