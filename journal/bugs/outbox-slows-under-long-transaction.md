# An old snapshot anywhere in the database slowed the relay

**Fixed.** An independent, model-run check of 0.5.0's assumptions found it. After three million rows had passed, the rate fell to a fifth.

**Cause.** Each search began at the lowest place, and visited every deleted row that the snapshot kept.

**Fix.** `SearchStart` passes the places that no open transaction can still commit, which it learns from `pg_locks`. Transaction IDs would not do: a writer can take its place before it has one. A start that was only a guess, with a whole search now and then, would let a key's later row pass one that committed late.

The first fix still lost over half of the rate (9,600 to 4,300 rows/s), as an idle relay saw no row to move its start to. After a slow search that finds nothing, it now reads the sequence, if its role may. Two runs then gave 7,000 to 4,600 and 13,700 to 7,500, and one with no snapshot 13,200 to 9,900, all on a busy machine. That gap was not traced.

**Tests.** `OutboxUpkeepTest.searchesPassTheRowsThatAnOldSnapshotKeeps` and `aLateCommitStaysAheadOfItsKeysNextRow`.

**Cost.** Up to four readings of `pg_locks` a second. The start cannot pass a row that waits for its quota, or is uncommitted or prepared, so with both such a row and an old snapshot the search is as slow as before.
