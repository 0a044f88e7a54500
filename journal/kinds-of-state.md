# A table of state against operations

Catch-up and splits copy a shard's state. Restores, merges, salvages and redrives rebuild it, and each forgot some newer kind: a job's `sequence`, its result, a dead letter's `sequel`, a returned job's place.

| Way to prevent that | For | Against |
|---|---|---|
| Rebuild nothing, and copy stored state everywhere | No kind can be forgotten | Numbers and leases mean nothing in another shard, and backups would follow the stored format |
| A scenario for each kind and operation | It tests behaviour | Hundreds of cases, and nothing notices a missing one |
| A table that must list every stored component | A new kind fails the build until someone has thought about each operation | A cell is only a claim |

The last was built, as `KindsOfStateTest`. It finds the kinds by reflection. Where the rebuilding is a pure function, the cells are also tried out: a status through a restore, and a job through a redrive. The other cells come from reading the code.
