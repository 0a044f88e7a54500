# Any number of queues and types

## The problem

At ff5f4c3, 500 queues with one waiting job each kept 0.9 cores busy, and 44,000 stopped the cluster for good. With a type for each job, nodes of
512 MB ran out of heap near 300,000 types. Promise 5 had gained a condition on dispatch memory. There were three causes:

| Where | What grew |
|---|---|
| Relay and dispatcher | A session for each pair of queue and shard, with its own heartbeat, credit, timers, 1 KB of dispatch memory and an entry in the shard's log |
| Store | Every cold type, in memory on every replica, and a pass over all of them at each checkpoint |
| Relay | A lane for every waiting type, all of them named again in each new round |

## One session for all queues

| Option | Verdict |
|---|---|
| Keep a session for each queue, and batch the heartbeats | It leaves the log entry, the credit and the memory of each pair, and so the condition on promise 5. Rejected on paper |
| Open a queue's session only where it has workers | A busy dispatcher still has queues times shards of them, and a round trip comes before each queue's first job. Rejected on paper |
| One session for each shard and dispatcher | Built. A queue is only a cached choice among the sessions |

Sessions no longer outnumber shards, so they need no turns, and `Rota`, `Records`, `Fences` and the message that put a session off went. It has two costs.
A queue that moves recalls the whole session, so other queues' buffered jobs travel twice. And a new leader relays no older job of any queue until every
dispatcher of its predecessor has answered or been written off, which is about 1.1 s after a node fails. Before, only that dispatcher's queues waited.

## Types beyond memory

| Option | Verdict |
|---|---|
| A compact table, of some 32 bytes a type | Still grows with the backlog. Rejected |
| One shared lane for the types that do not fit | The quickest drain. But a worker that names one type, or a pause of one, must scan past the rest. Rejected on paper |
| Rows in the index, and a bounded cache in each tier | Built |

The hard part was who remembers a forgotten type. The rule is that the duty passes to the dispatcher once it has been told. It keeps one bit for a session, "there is more
here than I have noted", and asks for a page of a queue's types when it has a worker and room. So the relay may forget any lane that it has announced, and keeps no
state for a listing. Delayed jobs needed one more row, ordered by time across the shard. Without it, a million types with different due times would each cause a pass over all.

What went wrong on the way:

- A type that is evicted gives its jobs back, and the relay names it again. If that could evict another, two types would swap for ever behind a hung worker. So only a fresh job or an idle worker evicts a busy type.
- The first eviction took types that had not yet run. In two minutes only 131 of 150 types had had a job started. It now takes those that have had a turn first, and a page that did not fit is asked for again.
- Evicting the oldest worker looked like enough for workers that do not fit. Those that are refused ask again together, and the last of them never won. A draw came back, in eight lines.
- Stats first listed only the cached types. The simulator's exact check failed, rightly, since the list had room. They now read the rest from the index.
- Searching for idle types to evict was the dispatcher's largest cost in a drain of one-job types. Searching only when short of jobs did not help: drains took 54 and 83 s.
  The cause was that a new type's first pull held 40 KB, so a few hundred filled the buffer, and the types stayed busy. A first pull is now sized by its queue's jobs.
  The search fell from 294 profile samples to 34, and every poll came back full.

## Figures

Three nodes on one machine of 32 cores, which others kept busy throughout, so times are worse than on a quiet one.

| Load | Result |
|---|---|
| 60,000 queues with a waiting job | 0.3 cores at rest, of which an empty cluster took 0.15 |
| 450,000 jobs drained by one HTTP worker, on nodes of 512 MB | 56 s and 170 CPU seconds with a type each, against 35 s and 109 with 4,000 types. The load average was over 100 |
| A million types, on nodes of 1 GB | All saved, in a peak of 909 MiB. Stats took 1.3 to 2.6 s, a poll for one type 0.04 to 0.3 s (also after a restart), purging one type 12 s and purging all 35 s |
| 100,000 queues, on nodes of 1 GB | All saved, in a peak of 767 MiB. Stats took 1.1 to 2.3 s, and purging all 4 s |
| Stats for 40,000 types, on nodes of 512 MB | 0.45 to 0.74 s in one run, and 0.7 to 1.15 s in another |
| `steady.json` at 0.4 of its scale, before and after the change | 265 and 345 us of CPU a job before, and 257 and 292 after. The noise is larger than any difference |

## Not solved

- Stats list some 50,000 types and sum the rest, and SQS's `ListQueues` then lacks the queues that have jobs but no policy. One queue's figures are asked for by name, and are exact.
- A dispatcher paid about 350 bytes for each name in each distinct list, so thousands of workers with long lists of their own were refused. That was [solved later](different-lists.md).
- Purging one queue walks all jobs by number, and reads a row for each type that is not cached.
