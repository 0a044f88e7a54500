# Tenants: turns that only change the order

**The problem.** In a trial as a chat service's back end, one workspace imported a million messages, and every other workspace's indexing waited 96 s. A tenant must cost no memory, since a million types took 909 MiB ([many-names](many-names.md)).

## The decision

A lane's cursors stay as they were, and still say what waits. `Turns` only takes jobs *ahead* of them, and the cursors later pass over those as they do over any job in flight. So a fault in the turns can cost fairness, but cannot lose or stall a job.
It also lets turns be rationed: when they cost too much, the old order fills the pull.

## Finding a tenant's first cold job

Only the last was built. The others were dropped on paper.

| Option | Why not, or why |
|---|---|
| A pass number given at the write, from a sketch | One ordered read. But a purged tenant keeps its high number and starves, types share the sketch with different bases, and a failover forgets it |
| A RocksDB row for each tenant and spill | One seek a turn. But with many tenants that is a row a job ([depth](depth.md)), and every round would cross the tombstones of the last |
| The merged line tables of [order keys](order-keys.md) | Fewer tables to seek in. But every job with a tenant would be rewritten by merges, and a long line needs a cursor past its finished jobs |
| No index: scan the slots, with a cursor for each of some tenants | A rare tenant costs a scan of the backlog. This is what timed jobs use, since their rows are by time |
| **A table in each spill, and a bit for each job that has had its turn** | Written once, gone with its spill, and no cursor for any tenant. It costs a seek in each spill for a pull |

The table has two levels, runs and members, so that a walk reads a row for 128 tenants and not for 128 jobs. Jobs with no tenant are not in it, so a spill without tenants is byte for byte as before.

A tenant's number is 62 bits of SHA-256, because a purge goes by it and users may choose their names.

## At the dispatcher

A burst reaches the dispatcher before anything holds it back, so its buffer takes turns too (`Rounds`). A long line there would also stop the pulls that bring other tenants, so it is given back.

**A wrong guess.** At first any long line was given back. With a million tenants, 50,000 jobs that were already in fair order drained at 49,800 a second, against 301,400 without tenants. The likely cause is that all went back to the log and came again.
Now only jobs beyond the next round go back. That figure has not been measured again.

## Measured

One run each.

| What | Machine | Result |
|---|---|---|
| `tenants.json`, a node killed at 25 s | 6 shared cores | 1,000 small tenants wait 574 ms at p99, behind 200,000 jobs of one |
| Five jobs behind 2 million cold ones, leased one at a time | The same | All among the first 15 starts |
| Five delayed jobs behind 600,000 that fell due before them | The same | All among the first 190 starts, in 1.9 s |
| Listing one tenant among 2.6 million jobs; purging one | The same | 1.0 to 1.3 s; 103,000 jobs a second, against 115,000 for a whole queue |
| `brownout-short.json` at scale 0.15, each job with one of 100,000 tenants | 6 cores | Passes |
| Cold drain of 2 million jobs of one type: no tenants; a million | 6 cores, the second under a profiler | 174,000; 110,000 a second (63%). 27; 45 µs a job |
| The same, at 15afb07d | 32 cores | 449,800; 163,400 a second (**36%**). 45; 76 µs a job. Filling: 441,900; 291,700 a second |
| Disk, 2 million jobs | 6 cores | 55 bytes more a job and replica, the name included |
| `tenants-deep.json`, at 15afb07d | 32 cores | **No figure.** Its quota of 18 GB was full at 8.9 million jobs, and the refused jobs count as never started. The 9.4 million saved jobs all completed, through a killed node |
| The same with 30 GB and `--kill 2=57s`, on the code of 1168b817e | 32 cores | Passes. Small tenants wait **341 ms** at p99 behind 10 million jobs, and the big one gets 79% of the starts |

The 18 GB were the workload's error. By [the manual](../docs/operating/operations.md) such a job counts for 64 + 330 + 55 bytes, so ten million need 4.5 GB a node, and a quota of 1.5 times that and 4 GB: 32 GB in all.
A node's 6 GB left 4.25 after its log and reserve, and it refused at about 480 bytes a job.

## What is missed, and what to try

**The drain is at 36% of the plain rate on 32 cores, and the aim is half.** Scattered reads get a quarter of a shard's time, which should have left three quarters of the rate. Two things escape that ration:

- Only the walk and its prefetch are timed. Loading the jobs afterwards, one read each, and choosing them on the log's thread are not.
- Jobs with a tenant cost more even in order: filling, which takes no turns, runs at 66%. Each has an extension to encode and decode, a hash, and a place in `Rounds`.

In the profile on 6 cores, walks were 14% of the servers' samples over the whole run, and the compiler 37%. Reading a full row of slots for each single job was over a third of a walk.
767e95d02 closes the first gap. The walk now loads its own records, with no prefetch where a sample of them is cached, and the choice on the log's thread is timed too. On 12 cores at 0838cdca8, two alternating pairs gave 149,600 against 204,900 jobs a second, and 163,600 against 257,800: **73 and 63%**. Six cores had given 63% before, so that shows no gain by itself. It has yet to run on 32.
If more is needed, put the slot in the member's row, and then skip `Rounds` for pulled jobs, which come in turns already.
