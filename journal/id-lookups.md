# Looking up an ID that is not there

Every enqueue asks the index whether its ID is taken, and the answer is nearly always no. The budget was a microsecond or two,
at any depth up to 150 million jobs. The first two designs kept a row for each ID. The one in use does not, and is in [depth.md](depth.md).

## First: RocksDB's prefix filters

IDs are stored under a 12-byte prefix (shard, hash), with partitioned prefix Bloom filters in a capped cache. The guess was that
a miss costs one filter probe for each level. It cost far more, and grew with the data.

## Second: a filter of our own in front

`IdFilters` keeps a Bloom filter in the heap for each shard that is being asked about, so followers have none. It has 8 to 12 bits an ID,
all of an ID's bits in one word. Deleted IDs' bits stay; a scan builds a new filter when the old one is full or mostly empty.
Until a shard has one, look-ups fall through to RocksDB.

Microseconds for a miss, with random 20-byte keys over 12 shards and 256 MB for the index, on one thread of a busy 32-core machine.
Each cell is one run's timings of 500,000 look-ups, in calls of 64 and of 1:

| Keys | RocksDB alone, 64 / 1 | With the filter, 64 / 1 |
|---|---|---|
| 50 thousand | 0.2 / 1.0 | 0.1 to 0.2 / 0.1 |
| 1 million | 2.0 to 2.1 / 3.5 | 0.1 / 0.2 |
| 10 million | 6.1 to 8.7 / 7.8 | 0.2 to 0.3 / 0.5 |
| 50 million | not run | 0.3 to 0.4 / 0.7 |
| 150 million | not run | 0.9 to 1.1 / 1.9 |

The first design's cache filled with about one data block for each hundred misses, so RocksDB's filters did work. The likely cost is that a prefix
look-up must be a seek, and a seek that lands in another file builds a new iterator for it before asking its filter; this was not profiled. A point
look-up would avoid that, but needs one row for each prefix, and so a read before every delete.

At 150 million the filters had reached their cap, half of the index's memory, because the test asks about all 12 shards. A node that leads a
third of its shards stays under it. Building all twelve from the smallest size took 78 s in the background at that depth, and 24 s at 50 million.
Writes cost 2 to 3 us a key in the first design, and about 3 in the second.

## Why the second was kept for 0.1.0

Besides being some twenty times faster at 10 million, the filter never blocks. The state-machine thread asks it directly, and most enqueues skip two thread
hand-offs. With it RocksDB's cache could also shrink to 64 MB; before, the cache grew towards its cap on false positives alone.

The price is a structure that must never say no wrongly. A write enters the filters before it becomes visible, and a new filter is put in place between
writes, so each write is either seen by its scan or added to it. `RocksIndexTest` races the two. The first design is `id-lookups-rocksdb-only.patch`.
