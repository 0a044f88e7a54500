# Placing work by room

This replaces the relief of [relieving-slow-nodes.md](relieving-slow-nodes.md). [The architecture](../docs/internals/architecture.md#placing-work-by-room) has the rules as they are.

## The problem

On 27 two-core servers, work stayed on the machines whose neighbours stole their cores ([where-the-time-goes.md](where-the-time-goes.md)). Relief compared lags, so it acted only once a node was behind.
It gave all of a node's work to its two teammates, without asking whether they had room, and learned by trials whether the node could have it back. Nine guards had grown round that, and two of them stopped it while a zone was out or many nodes lagged.

## What to measure

That run's samples, each of one server for 5 s, show what tells trouble beforehand. *Busy* is the share of the time for which the log's thread ran or waited for a core.

| Busy | 40-50% | 50-60% | 60-70% | 70-80% | 80-90% |
|---|---|---|---|---|---|
| Two cores: a sample's mean enqueue, ms; median and 90th percentile | 10; 25 | 13; 28 | 18; 43 | 29; 103 | 79; 360 |
| The machine's idle cores | 0.81 | 0.63 | 0.47 | 0.29 | 0.17 |
| Four cores, 48 servers: the median, ms | 9 | 16 | 26 | 47 | 581 |

So the knee is at 75 to 80% on both. Idle time or steal from `/proc/stat` would show it too, but not a loop that is full on a large machine, nor a container's share. Running time alone shows nothing: it stayed near 0.3 and fell as the steal rose.
Lag stays as a second measure, for a process that is frozen and for systems without `schedstat`. At first 20 ms made a node short. One that `SpreadingTest` freezes for two thirds of the time then kept its roles for over 10 s, so it is 12 ms. A slow link is a third, so one rule now serves all three.

Busy grows far more slowly than the work, as batches grow. A server that only followed was at about 35 to 40%, one with two leads at 65%, and with three at 75%. Hence the fixed part in `RoomWatch`. The weights of a replica, a lead and a seat, 1, 4 and 3, are estimates from the same figures.

## The roofline

The best placement makes all nodes equally busy. These are means over 30 s of the same samples.

| | Mean busy, which the best placement gives to all | The busiest node | Idle cores: mean; least |
|---|---|---|---|
| 27 servers, a slow database | 66% | 85% | 0.45; 0.13 |
| A zone cut off | 75% | 88% | 0.27; 0.03 |
| The drain | 69 to 72% | 87 to 90% | 0.35; 0.07 |
| 48 servers at 188,000 jobs/s | 61% | 90% | 1.18; 0.07 |
| At 226,000 to 250,000 | 75 to 79% | 94% | 0.7; 0.03 |

Placing alone can therefore bring every phase to the knee or under it, but the zone cut and 250,000 jobs/s have nothing to spare. Roles come in pieces, and a starved node must still follow, so less is within reach.

## The choices

| Choice | Why, or why not |
|---|---|
| Solve for the best placement at each plan | Steal varies by the second, and each move holds up a shard |
| Weights in the plans that go by count | Each of three plans would need its own guard against flapping |
| **Count gives each role a home, and one plan overrides it** | Built. The map already had interim leaders and seats, so it needs nothing new, and a new control leader finds all that it needs there |
| Average the load | After each move the planner would have to wait for the mean to follow |
| **Average the load for each unit of work** | Built. A move or a failover counts at once, and no trial is needed |

## Wrong guesses

| Guess | What happened |
|---|---|
| Any load that has stood for 2.5 s may count in full | With noise of 10 points a second it ratcheted up, and the map changed 55 times in ten minutes. Only a full load does now |
| A taker can be judged by its mean | When all nodes got busy at once, those whose load had stood gave roles to those whose mean was still rising. A taker now goes by the worse of its mean and its latest, and a giver by the better |
| Moves are cheap, so a rest of 8 s will do, and a node that was short may pass on at once what a failover forces on it | So it is in the simulator. See the real machines below |
| A role goes home only if that lowers the higher load | Where all were at 80%, seats stayed for good where a widening had left them, two on some nodes and none on others. `PastCapacityTest` then made 1,535 dials. A home that is no worse than most now takes them |
| Where all are full, a node that is not has room | It only had its senders held, or had finished its backlog first. Twelve simulated nodes moved roles all through the recovery, and one was called slow. Nothing is now given up until 30 s after the median load was last 95% |
| The fixed part is half of a mean node's work | The same test: a node with no seat was already at 76% |

## Results

Nine simulated nodes took 2,700 jobs/s, and one of them was slowed 2.5 times. Each column is one seed, and its figures are the 99th percentiles of jobs' waits in each 5 s, in ms. The new rules were those before the last tuning, which is told below.

| | f3b1ad308 | Room |
|---|---|---|
| The first 10 s | 43, 42 | 47, 37 |
| A zone is cut off: its first 5 s, and the longest wait | 364; 1,231 | 400; 1,466 |
| The rest of the cut | 36 to 51 | 8 to 9 |

With no starved node it was 4 ms. `StarvedNodeTest` has a harder case on six nodes, and asks for under 50 ms. With giving up roles switched off it had 573.

On real processes, `scripts/small-nodes --quick --faults ''` had three nodes of one core each, and three burners on the first node's core from the 35th second. That is one run each, of f3b1ad308 and of the first version of this design.

| | First move | Slowest enqueue | Longest healthy wait | Each second's slowest enqueue, afterwards |
|---|---|---|---|---|
| Relief | After 30 s, and taken back 1 s later | 264 ms | 2.8 s | 68 to 152 ms |
| Room | After 5 s | 393 ms | 1.2 s | 28 to 73 ms |

Both worst figures came with a hand-over. The taker was 98% busy for some seconds after it.

### On 27 servers

The eight-minute incident ran once with 078c51e7 and once with the first version, on the same two-core machines, which lost 7 to 10% to neighbours. The second build also sent fewer packets, and had 25 s less to warm up. Nothing was lost.

| Enqueue p99; longest healthy wait, ms | Slow database | A kill | Its return | A zone cut off | Its return | Joins | Drain |
|---|---|---|---|---|---|---|---|
| Relief | 123; 1,796 | 220; 1,330 | 259; 2,733 | 628; 9,229 | 1,172; 3,616 | 101; 1,263 | 101; 935 |
| Room, first version | 141; 3,829 | 460; 5,497 | 251; 2,382 | 382; 5,056 | 727; 2,840 | 75; 905 | 125; 1,360 |

**That missed the aim of 3 s three times.** The 3.8 s began before any move, and ended with one. But the planner moved roles within the first seconds of the kill and of the cut, and other moves of seats were followed by waits of 1 to 2 s.
Several leads went home after 9 s, and one left at 79% with a lag of 2 ms. So a node is now short at 80% and not 75, gives up nothing for 6 s after any gain, and rests for 30 s. [Those rules helped on noisy machines](many-machines.md#with-and-without-giving-up-roles).

## Copies and splits

In that run three servers joined in the brownout, and copying went on for six minutes, some of it *to* the most starved server. A lag of 3 ms had counted as a reason for a costly move, and every small machine has that.
It now takes a node that stays short after giving up its roles, and no drain under way. No move for balance goes to a node that is short. Nodes that join get seats at once, with no copying.

**Not built:** moving a replica off a team that stays short where the counts are even. Balancing by count would copy it back, so `Layout` would need lasting weights. A node that cannot even follow is still replaced as sick.

## Past capacity

`PastCapacityTest` had almost no margin. Each dial was traced to its caller.

| Cause | Change | Effect, by itself |
|---|---|---|
| A witness was as busy as the suspect, so after 300 ms each client dialled the next, and each question added to the load | A client keeps to a witness for up to 1.2 s if it has just answered a dial, or if the suspect was lately only busy | Three nodes: 984, 820 and 911 dials fell to 182, 190 and 166 |
| A node that had lost its lead saved nothing, so the governor lifted its limit. When it led again, every waiting sender came in at once, and it lost the lead again | The limit rises only while it is used, and stays for 5 s | Twelve nodes: a team had no leader for 8 s, with 1,423 dials and 3,521 jobs/s. Afterwards 566 and 4,146 |
| A leader whose seat had gone elsewhere saw no job end at its own dispatcher, and so bore any lag | It bears 250 ms, like a node that only keeps the log | Twelve nodes: 1,652 dials and 3,307 jobs/s became 1,130 and 3,725. With no moves in the overload, 436 and 4,207 |
| Workers that started together all probed their node together, every 30 s | Only after 3 s of quiet | Three nodes: a stall of 70 ms went, and the capacity that the test finds rose from 720 to 792 |

Three other seeds of twelve nodes made 390 to 492 dials. Seed 1 of three nodes still ended with an enqueue p99 of 23 ms against a limit of 25, as it is then offered 360 jobs/s where the other seeds get 186.

**Why swamped dispatchers did not widen their queue again** ([seats.md](seats.md#a-new-control-leader-narrowed-a-queue-that-was-draining)) is known only by reading. Widening was a step of relief, which asked for four times the median lag of the leaders. It now asks only that the dispatcher is short and that some node is better off.

**The workers that were blamed in an overload were probably not sound.** Of 610 warnings among 48 servers, 487 named one generator's process, and 12 of 14 did among six. Those generators were saturated, so their workers did stall. `FaultyWorkers` is unchanged.

## Twelve nodes past capacity

At 72a41ca15 `PastCapacityTest` failed with twelve nodes: after the recovery the enqueue p99 was 39 ms, against 25. Seats were going home in the seconds that it measures. Seeds 1 to 3 passed.
They had left home because two teams kept losing their leaders until 25 s or more after the overload. A trace of each node's messages and of its governor showed three causes.

| Cause | Change |
|---|---|
| In a lull of 1.5 s, the growth that the governor allows rose from 20 to 4,600 jobs/s, at a node that finished 400. Rounds of the loop then took over 500 ms, so leaders found their majorities silent. No job finished any more, so any lag was borne | **Not changed.** See below |
| A write was timed until the loop heard of it. So a busy node took its disk for slow, and its leads went round the team, the control group's too | The loop's lag is left out of a write's time |
| Each new control leader knew of no overload, and moved roles after 6 s. Their takers were then full, and passed them on | No role is given up for 30 s after another node with replicas is heard anew, as all are by a new leader. One that relieved another keeps its roles for 15 s |

| Seed 4 | Jobs/s | Dials, of 1,200 | Enqueue p99 afterwards, ms | Leads lost to silence |
|---|---|---|---|---|
| Before | 4,059 | 1,016 | 39 | 40 |
| The write's time alone. Seed 3 then made 1,170 dials | 4,179 | 747 | 7 | 7 or more |
| That, and no growth while the latest sample lags | 4,477 | 489 | Not run | 1 or more |
| That, and always doubling in 0.75 s. It would hold senders longer after every hiccup | 4,722 | 552 | 7 | 0 |
| The patch below and the 30 s, with writes timed as before. Seed 5 then lost 8 leads, and took 56 s to recover | 4,731 | 573 | 8 | 0 |

With the two changes that were kept, all five seeds pass, but floods still cost leads, and seeds 1 to 3 are worse than before. They had made 387, 386 and 241 dials, and seeds 1 and 2 had lost 0 and 2 leads.
Seed 1 now takes 58 s to clear its backlog, where it took 29.

| Seed | Jobs/s | Dials | Enqueue p99 afterwards, ms | Leads lost to silence |
|---|---|---|---|---|
| 1 | 4,077 | 780 | 9 | 35 |
| 2 | 3,990 | 784 | 7 | 17 |
| 3 | 3,915 | 1,170 | 7 | 2 |
| 4 | 4,179 | 747 | 7 | 7 |
| 5 | 4,667 | 316 | 7 | 0 |

**Left out: [slower growth after a lasting shortage](room-slow-growth.patch).** With it as well, seeds 1, 2, 3 and 5 made 270, 388, 429 and 422 dials, lost one lead between them, and ended with a p99 of 7 or 8 ms. Seed 4 passed too.
But seed 1 of three nodes then ends with a p99 of 25 ms, where it has 23 without. That figure is steady, at 360 jobs/s. Each worker there gets about a job a second, and so seems to probe after each (`Feeds.checkLull`): 100 requests a second at a node.
With the patch all three nodes got those, and without it only one. A gap of 2 s between such probes passed, but only as the test then found a lower rate to be within its limits. Make those probes cheaper first, and then apply the patch.

The rules on giving up roles are also meant for 27 real servers. When a zone returned there, nine nodes were short within 5 s and gave seats to each other, just before the zone took them back. Healthy jobs waited up to 16 s.
Earlier in that run, two nodes passed a role on 6 s after they had taken one. These changes do not explain that run's wait of 20 s during the cut, in which only two nodes gave anything up.
A starved node now waits up to 30 s for relief after a return or a change of control leader. With 30 s in place of the 15, a shard that is too much for any node took longer to come to rest.

## What is left

- The governor's meters are still classes of their own: `LagProbe`, `CpuShortage`, `LagTolerance` and `DrainMeter`. Busy time cannot replace them, as it does not say whether holding senders would help a delivery ([one-governor.md](one-governor.md)).
- The width stays. It also keeps enough slots at each dispatcher, and spreads a crowd of workers before any load shows.
- A leader at which no job finishes still bears any lag, and a refused enqueue costs CPU but no credit. Both prolong a collapse once it has begun.
- A failover goes to the deputy, however short that is. The role leaves it again after 6 s.
- A dispatcher that is short holds back the leaders that it replicates, and not those of the seats that it has taken.
- While most nodes are in overload, one that joins gets no seats for their sake.
- The compiler's bursts on nodes of four cores, and the cost of summing types for `stats`, are untouched. On three of six real servers `PerMethodTrapLimit=0` showed no clear gain: 0.14 to 0.29 of a core for the compiler against 0.17 to 0.36, and 0.52 for the log's thread against 0.48.
