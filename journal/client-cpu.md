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
