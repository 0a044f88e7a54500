# One home for a shard's small state

## The problem

A fence is one small row for each queue. At 18d105af 24 files named it, and 18 of those only carried it: the entry, the checkpoint, both ends of a catch-up and of a split, and two classes that divided an import among entries.
Marks, outcomes, holders and notes each had a path of their own, with small differences that nobody had chosen. A catch-up removed the holders and allowances that a replica should no longer have, but not its `Used` notes. A split copied notes after each pass, and marks only after the last.

## The design

Every such row is a `Note`, and `ShardTables` lists the tables that take them. A table applies a row, gives all its rows, and may give tombstones for them. The list says whether a split copies it.
`ShardTablesTest` replays every stretch of a sample log over every checkpoint and every lagging replica, for all tables at once, and fails for a table that has no samples.

| Question | Chosen | Turned down, from reading |
|---|---|---|
| What is a row? | A typed record in a sealed family | Table, key and bytes. Marks, outcomes and fences merge with what is there, so each table would have decoded them again, on the hottest path |
| How is it stored? | As before. `Changes.withNotes` puts four kinds into their old components | One list. A node must store nothing new until the format is raised, so the old form would have stayed beside it |
| Do backups and salvage loop over the list? | Not at first. Salvage [has since](batches.md#chains-in-a-backup) | Every row of `kinds-of-state.txt` for a table says `dropped` or `anew` there, so that loop would have had nothing to carry |
| Is there a table on disk? | No | A split repeats its walk while the range is frozen, and so needs "changed since" for each row. Jobs' statuses have that, so large state is kept as statuses |

`ChangesInParts` went, since `PageInParts` now divides all notes alike.
