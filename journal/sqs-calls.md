# A shard keeps SQS calls in its index, behind a filter

## The problem

An SDK's retry is known by a random number. A sender's serials can be forgotten below a floor, but these only by age, and five minutes at 45,000 a second are 13.5 million.
The ring that held them [lasted four seconds](bugs/sqs-retry-makes-second-message.md).

## Options

Only the last was built. The others' figures are estimates.

| Option | Why not |
|---|---|
| A larger ring | 108 MB of memory on each of three nodes, written whole by each checkpoint, and too small at the next rate |
| A stand-in for each message, as with `remember_ms` | No new mechanism, but some 300 bytes of quota a message, and a purge frees the ID |
| Rows in the index, read only if `amz-sdk-request` shows a retry | A first try can arrive after its retry, and a proxy repeats a first try as it is. Keeping retries in memory for that has no bound in a storm of them |
| A row for each call | 45,000 writes a second to RocksDB on every node |
| **Rows of many calls, read only if a Bloom filter says so** | Chosen. Too little memory costs reads, and never an answer |

Rows are grouped by their jobs' sequence numbers, and not by time. A catch-up or a split already pages through those numbers and knows where it has got to, so each page carries the calls of its own range.
Within 65,536 numbers there are 256 buckets, so a look-up reads a 256th of the calls, newest first.

## Measured

One node with one shard took 15,000 sends a second, which is a shard's share of the target on three nodes. It shared four cores of a busy machine with the load, and the queue was purged each second. Every 55 s, 500 calls from the start were retried. One run each, without its first minute:

| | Second messages | CPU a message | Index |
|---|---|---|---|
| 18101d19, 4 GB, 170 s | 1,500 of 1,500 | 52 µs | 2 MB |
| 529cfce6, 4 GB, 390 s | 0 of 2,500 | 42 to 59 µs | Up to 59 MB |
| 51e04459, 512 MB, 775 s | 0 of 2,500 | 32 to 50 µs | Level at 47 to 54 MB |

In most minutes the p99 was 3 to 26 ms. In some the rate fell to between 6,000 and 13,800 a second, with a p99 of 90 to 250 ms: two of three on 18101d19, and six of 21 since. CPU a message did not rise with the age of the run, so the likely cause is the machine's other load. That was not traced.

## A wrong guess

An idle RocksDB was expected to keep the deleted rows, and so their share of the quota. A manual compaction was added for that. But without it 34 MB fell to 128 KB within six idle minutes, so it was taken out again.

## Marks

SQS calls, cancelled jobs and bulk counts had all been stored as senders' marks, under special names and with their fields put to other uses. They are now kinds of `Note`.
`FormatFourMarks` has the old shapes, the ring included, since a cluster at format 4 must store what 18101d19 can read.
