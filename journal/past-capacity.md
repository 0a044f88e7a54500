# Taking in only what can be delivered

## The problem

At twice its capacity a cluster went on saving jobs while it completed a fifth to a third of what it had before ([busy-or-dead.md](busy-or-dead.md)). `scripts/past-capacity` shows it on one machine: three nodes share one core,
under 60 producers and 600 workers with small jobs. They kept up with 18,000 jobs a second. Offered 24,000, they saved about 12,000 and completed about 4,000, and half a minute after the overload the backlog was still growing.

Producers and workers are both closed loops through the same threads, so they share a busy node in proportion to what each may have outstanding. The workers have their 2,400 slots. Each of 180 producers' connections had 64 KB outside
the window, some 20,000 jobs in all. As rounds grow longer, a slot turns over less often and a producer's batch only grows.

## Options

| Option | Outcome |
|---|---|
| A rate of intake, cut while this node's workers lag | Built earlier, and failed ([patch](busy-or-dead-intake-limit.patch)). It held senders at rates that a starved node could carry. It also looked only at its own node, while two thirds of a dispatcher's enqueue work comes from the other leaders |
| Count light senders in the window of bytes | Not built. Its least is one request a node, and three requests of 512 jobs every 50 ms are already more than these nodes can deliver. After a stall it also makes hundreds of ordinary producers share a small window ([enqueue-turns.md](enqueue-turns.md)) |
| A fixed share of the thread's time | Not built. An enqueue's cost is spread over replication, spills and other nodes, and the right share depends on the job's size |
| Ask the dispatcher whether workers are the bottleneck | Not built. To a lagging dispatcher every slot looks full, as the outcomes are in its own queue |
| **While CPU is short, a job that finishes earns the credit for the next** | Chosen |

No rate is guessed: completions clock the intake, as acknowledgements do in TCP. A node that keeps up holds nobody, however much it lags, because its jobs finish as fast as they come.
Growth of the backlog gets what CPU is left. Its rate halves while the shortage lasts and doubles when it ends, until the limit is lifted. So a slow downstream never slows an enqueue while CPU is free.

A shortage is a queue that stands: every sample of a worker's path for 300 ms took longer than the dispatcher can bear. The average would count pauses and noisy neighbours. A dispatcher in a shortage tells the nodes that it shares shards with.

Senders now wait in one order, by start-time fair queueing, so one that sends little goes next even while all others are held. That replaced both ways around the line.

## Wrong guesses

All figures here are from `PastCapacityTest`'s model of three nodes, whose capacity is 596 jobs a second, offered 1,200. With no limit it completes 66 to 390, and leaders lose their shards.

| Step | Completed, jobs/s |
|---|---|
| One job in for each that finishes | 444 |
| Only 0.8 while jobs have piled up since the shortage began | 497 |
| And held producers probe less often | 592 |
| And "piled up" means 100 ms of work, not 250 | 625 |

- One for one keeps whatever queue had built up before the shortage was noticed, and its delay with it. Only what came in during this shortage is paid back, or an old backlog of delayed jobs would throttle a node for ever.
- A held producer probed each node after every 100 ms of quiet, and then asked a witness. That was a quarter of the model's events. It now waits longer by half of the time that the node has been heard to hold it, less 200 ms, and by a second at most.
  A node that dies while it answers promptly is found as soon as before.
- A held producer also sent 16 small batches to each shard, and receiving them took the CPU that had been freed. It now sends two once the oldest has waited 250 ms. In one seed that raised the first 20 s from 484 jobs a second to 671.
- At first any standing lag of 20 ms was a shortage. In a total stall of the downstream, on a host that stole CPU, that held enqueues for 25 s, and could not have helped one delivery. The lag must now also be a quarter of the time that jobs run,
  and either idle a quarter of the slots or reach 50 ms. With 100 ms, two seeds of three made over 1,200 new connections. A node at which no job finishes bears any lag.
  The table above was measured before this, and the three seeds now complete 950 to 993 a second.
- The model had not shown the collapse because a batch of any size cost it one event. It now charges for each job, and has the server's real line of senders.
- On one core the JIT compiler is a large part of the load for a minute: the same nodes managed 8,000 jobs a second after 30 s and 30,000 after 70. The script therefore warms them up on the whole machine.
- That was not enough. An overload takes branches that the compiler had left out, and it then used half of the core for most of the minute, so that warm nodes completed about half of their capacity.
  Nodes with under four cores now compile every branch at once (`PerMethodTrapLimit=0`). In one run that cut the compiler's share to about a quarter, and they completed 13,000 to 20,000 a second, against a capacity of 18,400 without the flags.
- Under overload the control group took work off a node that lagged 126 ms, and gave it to two that lagged 30. Its return was then a second disturbance. No node is relieved now while the median lag is over 20 ms.

## On real processes

`scripts/past-capacity` on virtual machines, with one run for each figure. A row's capacity comes from a run of its own, which in the last two rows was on another machine.
A held producer's batches are larger, which is why the nodes can complete more than they could keep up with.

| Commit | Cores for three nodes | Capacity, jobs/s | Offered for a minute | Completed | Afterwards |
|---|---|---|---|---|---|
| e6d4816a | 1 | 13,878 | About 28,000 | 23,366 (168%) | The backlog cleared in 15 s, and every enqueue and wait was then under 100 ms |
| 97b7328d | 1 | 12,000 | 36,000 | 15,416 (128%) | Not cleared 80 s later |
| 97b7328d | 3 | 52,470 | 90,000 | 47,511 (91%) | The backlog cleared in 62 s, and the same then held |

The first row is from before the compiler's flags, so these runs do not show that the flags help. On a busier machine e6d4816a completed only about half of 18,400 a second, as told above.

In the second row the senders' line grew past their timeout. Each job then reached the node just before its sender gave up on it, so it was saved, run and sent again. That has [since been fixed](bugs/overload-saves-given-up-jobs.md).

## What is left

- Thirty nodes were not measured at twice their capacity. The model of twelve holds its rate for a minute, but made 2,224 new connections in it, when relief still moved work.
- Requests that a node passes on to another leader take no turn and need no credit.
- A node that only keeps the log does not hold senders for its own lag.
