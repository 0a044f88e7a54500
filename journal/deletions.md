# Every place that deletes, cuts or overwrites stored data

The rule is that absence proves nothing. Data goes only when something shows that it is finished or is durable elsewhere. Otherwise it is set aside, or the node stops.
The list comes from a search for every such call outside the rigs and the command line. Requests that remove jobs by design, such as a purge, are left out.

## The write-ahead log

| Where | What | Proof |
|---|---|---|
| `Ring.takeFile`, `BatchWriter.clear` and `unlink`, `Wal.deleteExcessFile` | Reuses or deletes the oldest segment | Every group has checkpointed or moved its entries there, and each removed replica has stopped. A file with a second name is never written |
| `Ring.adopt` | Deletes short or surplus files with no header | They hold no segment. If entries are missing, the log has been copied first, or the index is found to be behind it |
| `WalRecovery`, and the next write | Overwrites a torn tail | No batch follows it, and it lies past the mark. The mark is exact for a group with one voter. In any other the replica waits for its peers' word |
| `Replay.toStore`, `Wal.dropTailsThatCannotMove` | Cuts a group's log at damage | The log has been copied to `damaged/`. With no room the node stops, or moves the log there |
| `GroupStore.startFrom` | Drops a log that does not fit the checkpoint | The checkpoint is a leader's and is durable, or the old index and log are set aside |
| `Follower`, by `truncateAfter` | Replaces a tail | Raft: it never committed. After an accepted loss the replica diverges instead |
| `Replica.foundDamaged` | Cuts at an unapplied entry that fails as it is read back | The group has other voters, and the replica gives up its vote. **No copy is made**, so this counts on the peers that had those entries |
| `LogScan` | Rewrites a flipped bit | Two checksums agree |
| `WalRecovery.dropUnreadableMark` | Deletes the mark | Its sector stays unreadable. It holds no job |

## Spill files and the index

| Where | What | Proof |
|---|---|---|
| `SpillWriter` | Leaves zeros for a record, whose source then goes | Its checksum fails or its sector stays unreadable, or the shard has other voters |
| `Checkpointer.delete`, `SegmentDeleter` | Deletes a file | A durable write of the index has dropped it, its live jobs are in a synced file, and no read is under way |
| `Trimmer` | Cuts and punches | The durable index has no job there |
| `CheckpointWriter.prepare` | Deletes its new files on a full disk | The index never listed them |
| `Storage.recover` | Deletes unlisted files | The log reaches back to the index's checkpoint, and no listed file is missing beside a later one |
| `Storage.erase` | Erases a replica | The shard's leader has released it (`Departures`), and the removal is in the log |
| `Pass.advance` | Ends jobs in a catch-up or a split | The leader's bitmap lacks them |
| `HashRange.removeStrays` | Ends the jobs that a split gave away | The map lists the child as their owner |
| `ColdIds`, `SlotTables`, `Blobs` | Deletes tables and blobs | A durable write has replaced them, or they have no row. They hold no payload |
| `RocksMender`, `Blobs.writeBack` | Rewrites a flipped bit | Two checksums agree, [where there are two](bugs/wide-damage-mended-as-one-bit.md) |
| `Ballast.adopt` | Reuses a file's room | One of the above was deleting it |
| `StoredFile` | Replaces a control file | The new one is synced first |

## Set-aside files

| Where | What | Proof |
|---|---|---|
| `OldFiles.letGo` | Deletes a shard's files | Its leader has said after a commit that no loss was accepted, or every job in them is saved, or the shard never formed |
| `Remains.next`, `OldFiles.doneWith` | Deletes a file during a salvage | Every job in it is saved, for every shard. Each block was read, or stays unreadable while the disk works |
| `ReplacedFiles` | Deletes a file for room | The node's new replica, in the same history, durably has every number in it |
| `Salvage.makeRoomToStart`, `OldFiles` | Deletes a folder at the start | It has no spill file and a whole log with no job, or names no shard that is not done |
| `SetAside` | Deletes `copying/` | The log that it copies is unchanged |
| `Salvage`, by `Consensus.remove` | Empties a diverged replica's log | Its copy is in `damaged/` |
| `DataDirectory.openIndex` | Deletes an index | The old one has been moved, so this is an unfinished new one |

`SalvageTest`, `DamagedIndexTest`, `DamagedLogTest`, `DamagedJobTest`, `FailingReadsTest` and `RandomDamageTest` cover salvage and a single copy, which the simulator lacks.
