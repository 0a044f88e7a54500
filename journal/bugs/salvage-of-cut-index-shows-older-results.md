# After a salvage of an index that was out of date, look-ups gave older jobs' results

**Closed** by [salvaging one copy like three](../one-copy-like-three.md). A salvage now brings back no record of a finished job, so none can be an older one. The rest of this page is from before that.

**Found by** an independent, model-run test of the salvage fixes. With one copy, 200 IDs completed twice, and a block of RocksDB's log between the two was overwritten. All 200 then showed their first results. An older copy of `index/` did the same.

**Cause.** Such an index opens as it once was, with no error. `OldEnds` gave up older records only where a read failed.

**Fix.** It gives up the index's records if two things hold. The index's checkpoint is from before the log's first entry. And the log's first record, or `KeptCount` if the log has none, shows numbers that the index never reached.

**Not chosen.** A gap in the numbers is no sign by itself, as expiry and splits leave gaps too: see [the attempt for a catch-up](returning-node-shows-older-jobs-result.md). Nor is `KeptCount` enough where the log shows a gap, since it is not synced.

**Cost.** Such a salvage loses every record that had left the log, also those of IDs that were never used again, and also if the missed ones had all expired. So does one whose log has lost its first entries, if those had records that the index lacks. `finished_dropped` counts them. The newer tables' blobs may be whole, but have no rows, and are not read.

**Not covered.** By reading, a record that is lost in a hole within the write-ahead log, together with its job, still lets an earlier one show. That was not run.

**Tests.** In `SalvagedStateTest`, `norDoesOneThatAnOlderIndexHasMissed` failed before. `anOlderIndexThatHasMissedNoRecordKeepsItsOwn` and `aGapThatExpiryHasLeftCostsNoRecord` fail if any gap counts.
