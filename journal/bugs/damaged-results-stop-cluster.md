# Damaged results stopped the whole cluster

**Found by** an independent, model-run test of storage.

**How it showed.** One sector of a table of finished jobs was zeroed on each node, at different places. A backup then made node after node set all its replicas aside, and every shard waited for `accept-risk`.

**Cause.** The scrub skipped these tables, so damage gathered. One failed read counted as a damaged index, and the caller's retry struck the next leader.

**Fix.**

- The scrub reads them.
- Damage to one blob has an exception of its own, and a table reads around it.
- `FinishedRepair` gathers the table's records from all peers, and the table is written anew. It asks from cluster format 6.
- Reads wait for that, until no peer has answered for three seconds. The table then stays as it is, its lost records are counted, and the mend is tried again each minute.
- A search that meets damage goes no further back, and a copy leaves out what a lost record may have replaced. So an earlier job's result does not pass for the latest.

**Not taken.** Dropping the table. Every older one would have to go too, so with one copy a sector would cost nearly all results.

**Left.** A table of under 32 KB is a row of RocksDB, and damage there is damage to the index. So is damage to the other kinds of blob, which jobs need.

**Tests.** Three in `FinishedJobsTest`, from `aTableThatIsDamagedOnEveryNodeIsMendedFromTheOthersParts` on. In each, no leader was left before the fix.
