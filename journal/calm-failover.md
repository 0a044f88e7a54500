# Failing over on two cores

## What the hour's logs showed

The hour on 27 two-core servers lost two servers and a zone, and had many reliefs. These are readings of its logs and of each thread's time, not experiments.

| Event | Worst enqueue; healthy wait, s | What happened |
|---|---|---|
| A server was destroyed | 1.1; 2.9 | One neighbour won both elections, and carried four shards for 2.5 s |
| Its repair began | 3.0; 3.0 | A receiver spilled the hot jobs of all its shards, for each 64 MB that it fetched |
| A second was lost | 3.1; 14.7 | A receiver won both elections. It was so swamped that the handover to the deputy came after 10 s, and it read IDs from disk for 12 s. The repair later took that shard back from the deputy |
| A zone was cut off | 3.4; 14.3 | Seven nodes won two or three elections each. One passed a shard on only after 7 s |
| The zone returned | 2.9; 33.2 | A node was relieved in the very map that showed its teammate back. That one could not lead yet, so the third led seven shards, and then four or five for 30 s |

Every long wait lay at a node with too many shards or too little CPU. Its log's thread ran for 250 ms a second and waited 550 for a core, as the compiler, two spills and four readers each got as large a share.

**Wrong guess: that the lost dispatcher was written off late.** It had the 1.1 s of silence that keep a paused node's jobs from running twice, which the new leader's own hold-ups stretched to about 1.6.

**Reliefs did not clearly pay.** Of the first half hour's eleven, the worst took waits from 1.8 to 5.3 s, and four returns cost 1.4 to 2.2 s each. What the slow nodes would have cost without them is not known, so the thresholds stay.

## The changes

| Commit | Change | Shown by |
|---|---|---|
| ed751910e | Only a shard that holds fetched records spills for them | `CatchUpSpillTest` |
| c18249863 | A new leader loads its small filters together, and not one by one behind the backlog's reads | `TableFiltersTest` |
| ec4867505 | A repair leaves a shard with its deputy | `PlannerTest` |
| 21d74d061 | No relief for 30 s beside a node that has returned | `SlowNodesTest` |
| 81e9ee567 | An election's winner hands over to the deputy at once | `DeputyTest`. On real nodes the deputy led 70 ms after the election, against 2,140; one run each |
| 0d6d014dc | A catch-up slows down when the drain's governor sees enqueues delayed, at either end | `CopyPaceTest` |
| 286417484 | On under four cores, spills and the optimising compiler run at nice 10 | Not timed by itself |

The deputy cannot simply win the election, as it is often the follower that trails.

A copy already passed records through undecoded, but it copies each several times and keeps it in the heap until it is spilled. That was not changed.
A slowed copy keeps 8 MB/s, and 16 times the rate at which its jobs came, so it always ends. The price is a longer time with two copies: about four times as long at worst on those servers.

## On one machine

Four nodes build a backlog with the hour's workload, and are then held to one core each at 7,500 jobs a second. One is killed, and its shards are repaired 30 s later.
All seven changes are compared with a3707c758, alternately, on a host with other work.

| Worst enqueue; healthy wait, ms | The kill's 15 s, before | After | The repair's 20 s, before | After |
|---|---|---|---|---|
| Seed 77101 | 592; 9,220 | 569; 3,260 | 200; 526 | 142; 654 |
| Seed 77102 | 415; 549 | 637; 949 | 997; 3,720 | 156; 6,160 |
| Seed 77103 | 919; 4,270 | 600; 3,100 | 1,850; 7,810 | 230; 20,800 |

So a repair no longer holds up enqueues. **Healthy waits still miss their limit, and those in a repair did not improve.**
In the first and third seeds the killed node was the queue's only dispatcher. Both builds then had healthy jobs that started 15 s late or more, while most were prompt, and the 20,800 is of such jobs. The second seed had them too, only with the changes.
They were not traced, and may be [healthy types under the slow types' limit](bugs/stall-limits-healthy-types.md).

Pacing by itself took a repair's worst enqueue from 604 to 154 ms, and its worst wait from 889 to 202. That is one run each of an earlier draft, both void as the generator lagged.

## Reverted

On 27 servers the first two paced repairs took 32 s, and the last ended after two minutes. [A zone's loss meanwhile](small-machines.md#after-the-hour) stopped one shard for a minute. Without pacing, on the same machines, no shard stopped.
A quick repair matters more than the enqueues' tail, so 162cc658 reverted 0d6d014d. It also reverted 28641748, whose gain was never shown. [The patch](calm-failover-paced-copies.patch) has both.

## Not taken

- **Readers at nice 10 too.** That draft had it, and its two kills cost 0.5 and 1.0 s. But healthy jobs that are 2 s late use the same readers, so a lasting overload could starve them.
- **Filters kept on followers** would take three times the memory.
- **Giving shards before taking any,** and giving a returning node one at a time, were not built.
