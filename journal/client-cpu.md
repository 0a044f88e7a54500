# The Java client's CPU

## The problem

The client's CPU is the user's bill, and the generator's share of a benchmark machine. The aim was two thirds of it. **It fell to four fifths.**

## Where it goes

The generator at 22,500 jobs/s, with 150 producers and 1,500 workers: 38% is the kernel, and the rest is flat. The hottest Java lines were the first touches of objects.
Each client has an event only every 7 to 70 ms, and finds all its sets, queues and parts outside the cache.

## What changed

| Before | Now |
|---|---|
| Five hashed sets and maps: open calls, idle connections, running leases, runs and reports | Members hold their own links (`Chain`); reports are in a short queue |
| Each flush looked at seven parts | Only at those that have ever been used |
| A queue, a flag and a timer, each an object | Fields of the `Engine`. Clients that are due together share one task of their loop |
| Four look-ups in maps for each batch | A lane keeps its route, and the route its leader |
| A new buffer for each compression | One for each thread |

The generator also has compact object headers, and its compiled code is on huge pages. Those are no gain of the client's.

## Measured

A calm 25 s of `web-tier.json` at scale 0.5, through the Java client, on 12 cores of a busy machine. The runs were in this order.

| µs a job | All | Workers' threads | Producers' threads | Sending and handlers' timers |
|---|---|---|---|---|
| Before, and before the generated codec | 88.2 | 39.1 | 32.2 | 15.3 |
| **15afb07d** | **73.9** | 28.4 | 29.4 | 15.1 |
| 0cf6099f, with [a beat from all threads' load](single-jobs-shared-pace.patch) | 78.5 | 32.9 | 28.6 | 14.1 |
| Before, again | 89.8 | 40.2 | 32.6 | 15.6 |

That is 0.83 of the whole, and 0.80 of the client's threads. It includes [the generated codec](record-codec.md) and the servers' new beat, which delivers more jobs in a message.
A profiled run with only those two took about 74 µs on the client's threads, in another sitting. The steps above were not timed one by one: each is worth a few percent, and like runs differed by more.

Garbage fell from 27 KB a job to 21, by the compression buffer. Of the rest, 5 KB is the generator's payload, 5 the handler's, and 5 the two compressed copies.

## Wrong guesses

- `Topology.shardOf` had 2% of the samples, so we took each client to have a map of its own. A heap histogram showed one. The samples belonged to the cache miss next to it.
- A longer beat for shared threads was expected to save wake-ups. It showed no gain, and adds to each enqueue's time.
- The engine's first stack scheduled a drain whenever it was found empty. Under a steady flood those could pile up ahead of the writes, so the flag came back.

## The roofline, and what is left

The kernel takes about 30 µs, for a write and a read of each enqueue and nearly as many for each run. LZ4 takes 3, and the generator's own work 15. So this load cannot cost less than about 48 µs, and two thirds is 59.
The 26 µs above that floor are Netty's pipeline, the codec and the core, in pieces of 1 or 2 µs. A client with a thread of its own also pays a wake-up to hand each call to that thread. Letting a caller write to the socket itself would save that, and was not tried.

## A second attempt

**Two thirds is still missed.** By itself the client takes 0.87 of 18101d19's CPU. The 0.80 above included the servers' help.

Runs in turn differ by more than these gains, so the variants ran at the same time against one cluster, on 12 cores of a busy machine. Each played `steady.json` at 8,000 to 11,000 jobs/s. Compare only within a row.

| Change | Measure, µs a job | Without | With |
|---|---|---|---|
| Today's client, under 18101d19's generator | The client's threads | 93, 102, 106 | 79, 89, 93 |
| Today's client and generator | All | 95, 104, 104 | 77, 86, 86 |
| Handlers' timers on the workers' own threads, with a beat of 1 ms; one run | All | 103 | 91 |
| A busy client's rounds last 0.4 ms at most, and not 1.5 | The client's threads | 78, 68, 74 | 75, 69, 74 |
| The same | Enqueue median, ms | 10.4, 4.6, 6.5 | 9.9, 4.2, 6.2 |

A thread of timers had woken an I/O thread for nearly every job that ended. The generator's new beat adds up to 1 ms to a measured wait, and to a handler, so it makes no limit easier to meet.
Its sends stay on a thread of their own: on the client's thread, a slow client would make a run void where it should fail.

| Tried and dropped | Finding |
|---|---|
| [A waiting caller stands in for the sleeping I/O thread](client-cpu-stand-in.patch), and writes to the socket itself | We expected a quarter, as it saves one wake-up of three. In one run of `scripts/callers`, 32 callers took 4 to 11% less CPU and a lone one 10% more. None was more than 3% quicker. It adds a lock to the transport, and does nothing under TLS |
| Callbacks in a linked list, and a larger cache of lanes | 62, 70, 70 µs both with and without |
| Huge pages for the generator's heap | 5% in one run, for 4 s more to start and a dependency on the servers' platform |
| Generational Shenandoah for the generator | Its threads gained what its collector cost: 91 µs with either |
| A beat for producers' threads from 2,000 events a second | No gain |
| Rounds of 0.15 ms | Medians of 9.2, 4.1 and 6.1, and a little more CPU |

Now sending and receiving are a quarter of the generator, sleeping and waking a tenth, and its own work a fifth. No other method has 3%.
A producer that sends each node 50 jobs a second has nothing to batch, so the next real gain would have to come from fewer messages.
