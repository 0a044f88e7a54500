# Seats: who dispatches a shard, and how that changes hands

This replaces the placing of workers in [wide-queues.md](wide-queues.md) and [placing-workers.md](placing-workers.md). [Dispatch](../docs/internals/dispatch.md#busy-queues) has the rules as they are.

## The problem

Traces of six one-core nodes at 18d105af showed healthy jobs waiting 2.4 to 5.7 s after a kill, and 3.8 to 9.9 s when the node returned. Counts from 3 to 24 nodes showed what grows. Four of the causes lay in where dispatching happens:

- Clients, relays and dispatchers each worked out a queue's dispatchers from the members. A shard's dispatcher was simply its leader, so lead, jobs and workers all moved in one moment, and no release could change the rule.
- Workers followed the ranking of nodes, and not the shards. A dead node's workers went to one place and its jobs to another. A returned node had 0, 2 and 57 of its 140 workers when it began to dispatch.
- One dispatcher placed workers for all, by lists of type names, and one passed on all strikes. Its traffic grew with the width.
- Workers of 16 slots or more did not count towards the width, and the large ones connected to every dispatcher. A queue held only as many as one node.

## The map has the seats

| Choice | Why, or why not |
|---|---|
| Seats for every queue | Only the disk bounds the number of queues, and the map goes to every client |
| A table of homes that quiet queues hash into | It would free their rule too. But a quiet queue has nothing to hand over, and the planner can already override the ranking by listing a queue |
| **Seats for busy queues only** | Built. Load bounds their number |
| A seat names a shard | A split would need every queue's seats changed in the same version of the map |
| **A seat names a first hash** | Built. A child begins in its parent's seat, and a worker that draws a hash lands at each shard in proportion to its size |

A delta has only the seats that change. Seats are an advisory extension, so 0.4.0's producers skip them.

**Failover needs no planner.** Shards and workers both go to the seat's standby, which at full width is the shard's deputy. The planner records that when the node has missed three heartbeats, or has restarted.
From then on nothing goes back by itself. While the control group is down, the old rule still holds: a dispatcher that answers again gets its shards after 2 s.

## The steps

| Way to move the workers | Why, or why not |
|---|---|
| All subscribe at both nodes, as a narrow queue's do | In a wide queue both nodes have other shards' jobs, so each would fill the same slots. What cannot start goes back after 100 ms |
| All move, and then the jobs | The old node may have no other seat, and then has jobs but no workers for a whole step |
| **Half move, then the jobs, then the rest** | Built. No slot is offered twice, each side always has workers, and it does not matter who hears of the map first |

Which half goes where is fixed by the nodes' IDs and not by their roles, so no worker moves in the step that moves the jobs. Neither node lends or borrows meanwhile, or the new one would at once give its idle workers back.
The old dispatcher keeps its buffer for one step. Healthy jobs need milliseconds of that. Slow types' jobs would need many seconds, so those are still recalled.

**Leads go one at a time too.** Changing the preferred leader when a node falls silent would have changed the deputies of its neighbours' shards, and shown the planner a load that calls for splits. So the map names an *interim* leader beside it.

**Wrong guess: that a verdict on lasting lag says who keeps up.** In the first real run the returned node was given its seat two seconds after its lead, while its loop lagged by a second. Lag counted only after 10 s.
The planner now waits up to 2 s after a lead has moved, and then compares the two nodes' lag of the last moments. It compares, and does not use a limit, since on small machines every node may lag, and a queue must still spread.

**One seat at a time did not scale.** A queue that widened from one node to four over 600 shards needed 300 steps. A node now takes half of its share at once, which at two shards a node is still one.

## The deputy and the spare

The deputy can win its election only if it does not trail. A node's two shards have different deputies, so each node then needs both of its neighbours in every beat. `CostOfSizeTest`, six nodes, for each node and beat:

| | Syncs | Messages to peers |
|---|---|---|
| Its limits | 1.75 | 3.5 |
| The deputy never trails | 1.93 | Not reached |
| And [the shared sync waits an eighth of a beat for both leaders](seats-shared-sync.patch) | Within | 4.48 |
| **The deputy is favoured only on a thick log** | Within | Within |

The messages are inherent: two appends and two acknowledgements a beat, in place of one each. A thin log would pay that always, for one change of leader less in a rare failure. That change is also cheaper than it was, as the jobs and the workers go to the deputy whoever wins.
So on a thin log half of the shards have a second election straight after the first. [Its first winner serves nobody](start-lease.md#from-when-a-successor-counts).

## Shortages

Seats give each shard its share, but a backlog can lie in one shard, and a type can have a single worker. The search for an idle worker must be quick at any width, and cost nothing that grows.

| Design | Why, or why not |
|---|---|
| Balance within a team of three | A lone worker in another team is never found |
| Ask one peer a round | Level, but a lone worker among 256 dispatchers takes 13 s to find |
| Name a pool by its digest alone | A worker with another list may be able to run the same job |
| Gossip a merged table of needs | Its size grows with the types that wait, so it must be sampled, and then news travels slowly just when all are short |
| **Tell one peer a round, which passes it on by halves unless it has the same shortage** | Built |

When all are short, every shortage stops at its first peer. When one is, it spreads as a binary tree. A type with no worker is also told along the ring in a fixed order, so that each peer hears of the nearest such dispatcher, and a lone worker goes round them in turn.

Real dispatchers in the model, 36 s into a brownout of 700 types, each with 140 workers, two shards and 500 jobs a second. These are the encoded bytes that a dispatcher sends, in KB a second, from one run of 4 s each.

| Dispatchers | 3 | 6 | 12 | 24 | 48 |
|---|---|---|---|---|---|
| Placing workers at 2876e7fb: mean; busiest | 66; 129 | 94; 428 | 49; 546 | 96; 2,100 | 99; 3,991 |
| At 8e4e898a | 14; 14 | 14; 18 | 16; 22 | 20; 25 | 29; 64 |
| Its messages a second | 19; 19 | 20; 25 | 24; 33 | 28; 36 | 42; 90 |
| Strikes at 2876e7fb, busiest | 3 | 4 | 19 | 38 | 50 |
| At 8e4e898a | 0 | 5 | 12 | 7 | 16 |

**It is not quite level.** A dispatcher that is keeping slots free is not short, and so passes shortages on. Counting a shortage as shared for six rounds took the mean at 24 from 26 to 20. The rest has a fixed bound, below.

**A first version overshot.** A peer that was short itself gave a third of its surplus, as I took it to be the only one that had heard. But a lagging dispatcher repeats its old count for many rounds, to another peer each time.
In `PastCapacityTest`, 400 workers made 2,726 connections in 20 s, against a limit of 1,200. Each peer now gives its part of the width, or one worker.

**The weak case:** every dispatcher is short of one pool, a job of one type waits at only one of them, and the only idle worker that could run it belongs to another, overlapping pool.
That shortage stops at its first peer, so it takes up to a round for each dispatcher to reach the worker, and names 64 of the waiting types at a time. The job's own pool serves it meanwhile.

## A thousand nodes, on paper

With 256 shards at full width, 450,000 jobs a second and 30,000 workers. A node that leads no shard has none of this but the map.

| On one node | Measured, or set | At 1,000 nodes |
|---|---|---|
| Shortages sent | One a round, two with a stranded type, and at most 8 passed on to two peers each. About 700 bytes each | At most 360 messages and 250 KB a second, whatever the width |
| Hops to an idle worker | `ShortageTest`: within 300 ms at 96 dispatchers | 8 |
| Strikes sent | One message up and eight down every 10 ms, merged by type. At most 671 a second were seen | At most 900 messages a second, in a tree three deep |
| Workers' connections | One each from 64 workers a dispatcher, and four below that | 117, and never over 256 for large workers' sake |
| Connections to peers | Shortages go to every peer in turn, while there are any | Up to 255. **This grows with the width** |
| The map | About 15 bytes a seat | 4 KB for each wide queue. A step sends each worker the seats that it changes |
| A plan | Each seat's deputy looks at every shard | 65,000 steps for each wide queue, once a second |

A shortage of stranded types can be larger, with up to 256 names. Producers' connections still grow with the producers, and are not part of this.

## Width

Every worker now counts once, at the first of its dispatchers. 1,500 workers of 16 slots on six nodes that take 600 each got one dispatcher at 18d105af, and get six.
A worker uses at most four dispatchers, so a few large ones would have to go round a wider queue, which once halved a lone worker's rate. Their queue is kept to four dispatchers for each of them instead.

**The ports share their descriptors.** Six four-core servers with 20,000 open files collapsed in a storm of dials at 6,250 clients each, while as many were kept for an HTTP port that nobody used.
A fixed uneven split would only have moved that to clusters that use HTTP. Each port may now use what the other does not, but for an eighth (`PortShares`). Those servers have not yet been measured with it.

## Isolation, and the promises

`scripts/pass-rates`, for the small scenarios with several dispatchers. The model's shards move as abruptly as before, so this tests the lending and the strikes, and not the steps.

| Seeds that pass | Before | After |
|---|---|---|
| Seeds 5100 to 5111, at 8182d876 and a build just after 8e4e898a: seven scenarios | 84 of 84 | 84 of 84 |
| The same: `takeover-paused`; `many-types-medium-on-9` | 12; 11 of 12 | 11; 10 of 12 |
| Seeds 7300 to 7327, at 2876e7fb and 99120919: those two | 28; 27 of 28 | 27; 27 of 28 |

So two marginal scenarios missed 5 times in 80, against twice. That is too few to tell from chance, and the misses were not traced. The later builds have other changes too.

The simulator's queues are seldom busy enough for seats. With `BUSY_QUEUE_JOBS_PER_SECOND` set to 2 in a scratch build, seeds 520000 to 520083 took 1,134 steps of hand-overs, and none failed. Its ordinary sweeps should get that threshold from `Pacing`.
`SeatHandOverTest` takes whole nodes through drains and restarts, with a limit on concurrency too.

## Real nodes

`scripts/small-nodes --quick` with three nodes, on four cores of a busy machine. Each is one run, and none checked its jobs off.

| Longest healthy wait, s | Cores for the load | The kill | The return |
|---|---|---|---|
| ae22d04f | 1 | 1.79 | 1.65 |
| 8e4e898a | 1 | 4.65 | Void: the node rebuilt the program |
| The same, with probes | 1 | 4.77 | |
| The same | 2 | 1.99 for one type, 1.04 for the rest | |
| dd247e92 | 1 | 1.78 | 0.36 as the lead moved, and 3.3 after the jobs did |

**With one core for the load, the figure is the generator's.** That core was 70% busy in calm, and had no idle time for 4 s after the kill. Both survivors' slots filled with jobs that had not been reported, and did so again for 0.7 s when 630 workers read the new map.
With two cores, 180 of the dead node's 216 workers were at the deputy within 0.4 s, and the rest came as their slots fell free.

On an idle machine, in two runs of each build, the kill cost 1.65 and 1.73 s at 8e4e898a, against 1.47 and 1.76 at 52e0b205. **So seats gained nothing there, and the aim of 1.5 s is missed.**
The return cost 0.28 and 0.17 s against 5.7 and 4.8, but those runs ended 27 s after the node's start. In the last row above, a node that warms up first took its lead after 29 s and its seat after 33.
So they show that the start is calm, and very probably not the hand-over. **The aim of 0.5 s for a return is not shown.** The wait in that row began when the new dispatcher got its first jobs, and was not traced.

`failover.json` passed at 8e4e898a, and so did `idle-workers.json`, with about 3,350 connections a node. Each is one run.

On 27 two-core servers at e5dee800, the longest healthy wait was 2.9 s after a kill, 8 to 18 s after that node's return, and under 2 s after joins; one run.
After a zone's return, five of nine nodes led again within 12 s, and the last after 47. Their second leads followed the first within 0.4 s: in mid-move no node says that it leads, which the planner took for a move that had ended.
That is fixed, and a node now first relieves whichever holder lags most. Neither change has been timed.

## What seats did not replace

Five mechanisms were to go with the seats. Each was switched off by itself in a scratch build of af99385b5, and the tests nearest to it were run once with their own seeds. **Each broke some, so none was deleted.**

| Switched off | What failed | What still needs it |
|---|---|---|
| `Arrivals`: it answers at once, and counts nobody | `SpreadingTest`: a crowd's queue had 1 dispatcher where 6 are required | Seats follow the load, which is known only once workers have connected. This lets a crowd widen a new queue first |
| `QueueWatch`'s widening for lag | `SpreadingTest`: the queue stayed at 1. `PastCapacityTest`: 1,923 dials against a limit of 1,200 | A dispatcher can lag at a load that the width rule takes for small. The rest of the class was left on: it is the planner's only measure of load, and times the seats' steps |
| The width rule (`Widths`): every busy queue gets the full width | `ManyShardsTest`: a p99 wait of 4,565 ms against a limit of 200. `PastCapacityTest`: a backlog had not cleared after 120 s. Four more check the width itself | Seats say which node has a shard, and not how many nodes there should be |
| Briefings: none is asked for | `IncidentTest`: the returned node called no type slow, where over 236 are required | Seats bring workers, but no knowledge of the slow types. So the statistics would miss them after each return |
| Dividing a large worker's slots in `Feeds`: it sits at one dispatcher | Five cases of `SubscriptionTest`, which check the dividing itself. A worker of 90 slots gave one of three dispatchers all of them | With a few large workers, a hash leaves some seats with none. They would have to go round, or their queue stay narrow |

The tests that failed pass with nothing switched off.

Two results are weaker than we had supposed.

- **The wait after a return stayed within its second without briefings,** on the test's one seed. Before seats [it was 2.3 s](taking-over.md). So what they are now shown to give is the cause in the statistics. Many seeds, and nine nodes, would tell whether that is all.
- **No scenario that we ran needs the dividing.** `SpreadingTest`, `SeatHandOverTest` and `PastCapacityTest` pass without it. Its case is the rate of a few large workers on a wide queue, which was not timed without it.

## What is left

- [A join and a drain miss their aim](hand-over.md).
- Steps are timed. The planner does not know that the workers have arrived, only that the node still keeps up.
- The second lead of a returning node and its first seat may come in the same plan.
- [Five older mechanisms stay](#what-seats-did-not-replace).
- A dead node inside the tree of strikes cuts its branch off until the map changes.

## A new control leader narrowed a queue that was draining

In `PastCapacityTest` with twelve nodes, lag had widened the queue from 3 to 12. The control group changed its leader in the overload, and the new one had no record of that lag.
After its 30 s of watching it went by the load alone, and narrowed the queue to 3 with about 45,000 jobs waiting. Completions fell from 4,600 a second to about 600, and the backlog had not cleared after 120 s.

A leader now keeps a width that it finds until the queue's rate has halved, as it does one that it chose. A wrong guess was that a burst of intake had made the rate seem to halve: going by starts changed nothing.

**Not traced:** why the three swamped dispatchers did not widen the queue again.

## A frozen dispatcher that owes no answer

At 870a0d34 `LimitFailoverTest` failed on seed 1: a rate of 200 stood still for 1.4 s when its dispatcher froze. So it did on seed 7, of eight tried.
The trace showed that no worker was waiting for an answer at that instant. None asked until its lull of a second had passed, though the standby had the jobs by 0.6 s.

A worker whose jobs are under a limit, and came at least every 30 ms, now asks after 300 ms. Slower flows keep the second, since a gap says little there and each probe is a packet.
At first this held for all jobs, and `PastCapacityTest`'s twelve nodes then took 1,295 dials, against a limit of 1,200 and 1,162 shortly before. So an idle worker of unlimited jobs can still take 1.2 s to leave a frozen dispatcher.

Both seeds now stand still for 1.1 s, after one start at 0.6 s. That gives 181 starts on seed 1 and 177 on seed 7, where the test asks for over 180, so it would still fail on some seeds.
In the first trace the issuer's shard changed leader twice, 0.3 s apart. We suppose that the second change makes the issuer count again, and did not confirm it.

Traces of every message, on further seeds, later showed four causes. The early probe is gone again.

| Cause | Change |
|---|---|
| The second change of leader did make the issuer count again | [The first winner serves nobody](start-lease.md#from-when-a-successor-counts) |
| A dispatcher asked for permits again only after 200 ms, at each change of issuer | Every 50 ms while an election may last |
| The planner gave the queue to a third node, and idle workers watched the map at the frozen one | The standby, where they are subscribed too, tells them to look |
| The former dispatcher had no jobs, but took its part of the starts, which then counted against the rate | It gets none while another waits |

On seeds 0 to 15 the test's second now has 182 starts or more. About 184 is the most that a new issuer can give, as it leaves room for its predecessor's late starts. The rate resumes after 0.6 s in all that we looked at.
A wide queue's idle worker still takes 1.2 s to leave. It has no other connection, and probes cost too much in an overload.
