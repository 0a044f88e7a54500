# Coded fragments, against owed payloads

## The problem

[Owed payloads](owed-payloads.md) take a stall from three copies to two. Fragments would take it to one and a half: each node stores half a payload, or the exclusive or of the halves, and any two give it back.
A stand-in with payloads of half the size had cleared the disk from the tail in one run.

## The comparison

[A bare program](coded-fragments.patch) lays the same stall out in all three ways, on real files: 45,000 jobs a second of 1 to 4 KB as stored, with 100 bytes of description for each node. It then drains them past the page cache, loses disks and repairs, and checks every payload.
It has no consensus and no sockets, and counts what would be sent. **Fragments were never built into the server.**

| Bytes or reads for each job | Three copies | Owed | Fragments |
|---|---|---|---|
| Written in the stall | 8,115 | 5,510 | 4,208 |
| Sent in the stall | 5,410 | 2,805 | 2,805 |
| Cold drain in log order: read; sent | 7,578; 0 | 5,389; 0 | 4,187; 1,302 |
| Cold drain of a rare type: reads; sent | 1; 0 | 1; 0 | 2; 1,277 |
| After a lost disk, until the next may go: written; sent | 0; 0 | 1,735; 1,735 | 1,302; 2,605 |
| Readable with one disk lost | 100% | 100% | 100% |
| Readable with two disks lost | 100% | 67% | 0% |
| Syncs that a commit waits for | Any two | Two | All three |

Those counts are from a stall of 2 s, and one of 30 s gave the same within 1%. The times below are from one such run each, on 12 cores of a machine that had other work, with all three logs on one disk.

| | Three copies | Owed | Fragments |
|---|---|---|---|
| Commit p50; p99, ms | 1.2; 2.0 | 1.1; 2.3 | 1.0; 1.9 |
| Cold drain in log order, jobs/s | 348,000 | 493,000 | 418,000 |
| Cold drain of a rare type, a read at a time, jobs/s | 12,500 | 18,700 | 7,400 |
| Reading for the repair, jobs/s | | 701,000 | 531,000 |

We expected fragments to lengthen the commit, and here they did not: that disk kept up, and logs on one disk finish together. The first two columns do the same reads for a rare type, so their gap is the noise.

## What the counts leave out

These are reasoned, not tested.

- **A commit needs every node.** With a slow or dead one it must fall back to two whole copies, by sending again what it has sent as fragments. So it writes least when all is well, and no less than owed payloads when a disk is slow, which is the case that matters.
- **A commit no longer rests on the log alone.** An entry that a majority has, as two fragments, is lost with one disk. A new leader must gather fragments before it may commit an earlier term's entries, and drop those that it cannot. That changes Raft's core, where cutting only committed entries changes none of it.
- **The leader holds half a payload too,** so every cold read of every drain waits for a peer's disk. With owed payloads that happens only if the debtor leads.
- **Nothing can be salvaged from one disk.**
- A leader that kept whole copies would avoid the last two, and write 1 + 1/2 + 1/2: the same as owed payloads.

## The choice

Owed payloads. Fragments write 24% less, and pay for it by needing all three nodes for that, twice the reads in a scattered drain, and a new rule for commits and elections.
They would be worth another look for five copies, where a commit could wait for four nodes.
