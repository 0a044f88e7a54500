# Recovery must not build on the page cache

## The problem

A process that dies between a write and its sync leaves that write in the page cache. The next process reads it like any other, and builds on it.
A power cut then takes the write away and leaves what was built. With one copy, such a crash inside RocksDB, a restart and a power cut lost 7,366 of 38,900 saved
jobs. RocksDB had replayed its old log, started a new one, and never synced the old. The index came back with a checkpoint missing from its middle.

## Why the earlier checks missed it

- The simulator's index was atomic and durable in one step. It modelled the contract of `Index.write`, and the fault was in how RocksDB met that contract.
- Chaos runs kill processes, which keeps the page cache, and cut power, which leaves nothing in it. The fault needs one and then the other, within the seconds before the old log is flushed.
- We caused it. `avoid_flush_during_recovery` was set so that the index opens on a full disk ([index-faults.md](index-faults.md)), and the flush was what had made the old log safe.
- `WRITTEN` holds the last sequence number, which says nothing of the middle. We had assumed that RocksDB's recovery stops at a gap. It does so only after a record that fails its checksum, and a log that is cleanly short has none.

## The audit

| What a start reads | Could a crash leave it unsynced? | What was built on it |
|---|---|---|
| RocksDB's logs | Yes | Later checkpoints, deleted and trimmed spill files, reused log segments, deleted blobs, `WRITTEN` |
| `control/map`, `state`, `identity` | Yes, the rename | Deleted replicas, and a control log released up to the state's checkpoint |
| The log's last batch | Yes, and it was synced again | Acknowledgements |
| A segment's zeroed header, or its padding | Yes | The ring's order. The old header could return, and look like damage |
| `index/blobs/` itself, and the data directory's ancestors | Yes, the new name | Everything in them |
| The moves into `discarding/` | Yes, only their source was synced | The only copy of a damaged replica |
| Spill files and blobs | No: they are synced before the index names them | |

A failed sync is worse than a missing one. Linux marks the pages clean, so the next process reads them and its own sync skips them. The node stops on a failed sync, and its
supervisor restarts it into just that state.

## Options

| Option | Verdict |
|---|---|
| Each store syncs what it reads | Six places today, and the next store forgets |
| Let RocksDB flush as it opens | Needs room, so the hole stays for a full disk, when crashes are likeliest |
| `syncfs` | One call, but it waits for every other program's dirty pages on that file system |
| **Sync every file and folder of the data directory before anything is read** | Chosen. One line in `Node.identify`, which the simulator runs too |

With 12,000 small clean files, as many as 750 GB of spill files, a start spent 0.7 s on this and on making them private, on a busy machine. The two logs, which a start trusts without a later record of their sync, are also written again in place: RocksDB's logs whole, and the last batch of our own.

## Proving that there is no hole

Each index write adds a row with its number and deletes its predecessor's. A lost write leaves that predecessor behind, so a sound index has exactly one such row, and one more that marks the
first write. It costs two small changes a write and one short scan a start. A counter in one row cannot do this, since the last write overwrites it with the right value whatever was lost.
Writes now take turns for their rows. Blob files are written before the turn.

## What checks it now

The simulated index can die between a write and its sync, go on in the next life, and lose that one write at a power cut. A simulated failed sync keeps its bytes readable until the power goes.
A new fault aims a power cut at the moments after a restart. `recovery-not-synced` is the planted bug. `RocksIndexTest` cuts a real log short between two lives, and watches the writes and syncs of a start.

The first real-process check cut the power at the first sync of an index log after a restart. The cure made that sync part of the start, so the check passed without reaching anything.
`scripts/power-cuts` counts syncs by kind of file instead, and has 28 places to cut. Its first round loses 80 of 18,900 jobs at ff5f4c3. With the cure, one run of all 28 lost none.
