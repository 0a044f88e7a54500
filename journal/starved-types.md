# Types that the lanes starved

This entry is about the lanes, which [a feedback controller](slot-controller.md) has since replaced.

Three faults outlived [the slot policy's](slot-policy.md) tuning. Figures are from its model, on seeds 2 to 9, unless they say otherwise.

## A rare type with very long jobs

In a 20-minute run, nine jobs of 15 minutes waited up to 272 s beside a backlog. A type is quick if its jobs take under a quarter of the mean of the types that
wait. A few jobs that were minutes old dragged that mean up, so the backlog's own types passed for quick and went in the earlier lanes. The long type was left in the
last, which got nothing, and as long as it waited it kept the mean up. This is read from the code and the model; the real run was not traced.

The first model of it had 50 backlogged types, and the old code passed. With 500, as in the real run, the long type waited 65 to 108 s (`rare-and-long`, seeds 1 to 4).

- The mean is now geometric.
- Types that are far behind stop being favoured once favours hold half of what prompt types leave.
- Whatever the diagnosis, a type that has had no start for 2 s goes ahead for one job, within an eighth of the pool. So the next wrong diagnosis costs seconds.

It now waits 50 ms at most on seeds 1 to 8. In the first 35 s it waits up to 12 s, but there 500 types share 150 calls a second, and it holds several times its share.

## Thousands of slow types

In many-types.json 7,000 types go slow among 33,000 healthy ones. There were two misses.

**The p99 grew with the queue's width.** Each dispatcher tried every slow type for itself, with only its share of the slots. Now one whose trial has
lasted a second tells its peers, which treat that type as if their own trial were running.

**The worst type** was always one with heavy-tailed jobs, during or after a long one. It then stood among thousands of slow types that wanted a second try. What sets it
apart is that jobs in one line all take much the same time, and its job did not. So a job more than four deviations from the others' mean, either way, is no strike. Where slow jobs vary widely
the rule says nothing. The benchmark's downstreams are exact first-come lines, so it will help less in real life than here.

| Healthy types' wait, ms | p99, nine dispatchers at scale 0.3 | Worst type, three dispatchers at scale 1 |
|---|---|---|
| Before | 1,335 to 1,517 | 1,508 to 6,474 |
| The changes above, and quick jobs from the slowdown's first moments count | 1,158 to 1,446 | 1,813 to 6,624 |
| And a job well short of the line is no strike | 1,082 to 1,280 | 1,151 to 7,296 |
| And peers are told | 1 | 931 to 3,379 |
| And a job well over the line is no strike | 1 | 413 to 3,485 |
| And an overdue second try goes ahead | 1 | 671 to 2,440 |
| With the next section's changes | 1 | 513 to 3,644 |

Tried and dropped: believing a peer for 3 s and not 30 (p99 of 358 to 534 ms); sending a type straight to the last lane after one job that fits the line (rare slow
types waited 14 s); putting such types last among second tries, disbelieving a peer about a type that has just run here, and ordering second tries by each type's own tail (no clear change).

## A dispatcher that knows nothing

When a node returned in tails.json, healthy types waited 5 to 8 s. When a queue widened beside a slow backlog, they waited 3 s. Both went into the model (seeds 1 to 4).

| Longest healthy wait, ms | `newcomer` | `newcomer-in-full-fleet` |
|---|---|---|
| A type that arrives with an old backlog counts as tried once, and half the pool is kept free at first | 1,270 to 1,522 | 662 to 1,385 |
| And such a type cannot pass for quick | 414 to 472 | 512 to 806 |
| And the first two dispatchers tell a newcomer which types are slow | 441 to 478 | 122 to 209 |

The second row is a plain bug. Once long jobs are known to be the cause, evidence of any age proves a type quick, and a type that had never run passed that test. Hundreds of
slow types took the lane for catching up, and with it the reserve.

A wrong guess: that a large worker, which offers a newcomer slots that the old dispatcher may also fill, was the main cause. A client that never books a slot twice
([patch](starved-types-exact-shares.patch)) did worse on real nodes. These are the first 25 s of `chaos/failover.json`, with three nodes and the generator on one 8-core machine:

| Longest healthy wait, s | Client as it is | Exact shares |
|---|---|---|
| Before this entry's changes, and before [the client's fix](failover.md) | 3.1, 3.0 | |
| With the first row | 1.7, 1.8 | 1.6, 1.7 |
| With all three | 1.1, 1.7, 1.2 | 1.4, 3.9, 3.6 |

That machine runs out of CPU as two more dispatchers start, which seemed to explain the rest. It did not: on four machines the wait was still 3.4 s, with a third of the
healthy jobs not starting. The likely victim was the *old* dispatcher. A worker left it two slots beyond its slow jobs, and what a ration took from it never came back.
It now keeps a quarter of its share free, a ration is not for good, and it too holds its backlog back for ten seconds. In three alternating pairs on the one machine,
the longest waits were 1.5, 0.8 and 3.1 s, against 4.1, 4.3 and 4.5 s (those three void, as the generator lagged by over 5 ms). **So it is better, but not within a second,** and four machines were not tried again.

## What still misses

- **The worst of 33,000 types** is within 1 s on only two seeds of twelve. While a healthy job is younger than the line is long, nothing tells it from a slow one.
  On nine dispatchers at scale 0.3, where second tries get few slots, the worst type still waits 6 to 9 s, and a peer's word can wrong a healthy type everywhere.
- **shifting.json at scale 0.3** misses on every seed, with a p99 of about 300 ms against 100. It passes at scale 1. Seven hundred
  equally rare types go slow on 300 slots, and trying each once takes three seconds of the database's time. An untried healthy type
  waits in the same line.
- On four fresh seeds (11 to 14) of 35 workloads, 135 of 140 runs pass. Three of the misses are brownout.json at scale 0.02, and in two a single type waited 1.2 and 2.0 s.
  `IsolationTest` runs seed 1, so a change to the policy can tip it either way.
