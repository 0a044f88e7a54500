# Enqueues before the drain

## The problem

At scale 2 of the brownout, enqueues were slow in the recovery while a third of the machine stood idle. The log's loop was over 80% busy, and the drain did not give way.

The runs here have only the brownout's total stall. They are cut short, so their jobs were not all checked off. *One node* is a cluster with one copy on 12 cores of a busy machine, whose loop is about as full
as at scale 2 on three. Like runs differ there by 25% in CPU, and each row is one run. A probe timed every event, tick and flush of the loop.

## What held enqueues up

- **Rounds mixed everything.** An enqueue passes through four rounds on two nodes, and a round writes nothing until it ends. Each also carried outcomes, pulls, a tick and the entries that the node follows.
- **Pulls came in crowds.** A pass over a spill woke thousands of lanes in one event, and the meter let in 20 ms of pulls in one flush. Single events took up to 15 ms.
- **The governor learnt the wrong baseline.** It bears 4 ms above the usual delay, which it learns while the drain has no surplus. That includes a drain's first half second, when code is being compiled again.
  It then kept that figure for the whole drain, up to its cap of 20 ms. A test with a planted hiccup shows this. We did not log the figure on a node.

| One node | Jobs/s | Adds | Enqueue p99 in the stall, ms | In the recovery: p50, p99 | Its longest round |
|---|---|---|---|---|---|
| fb47ce7f2 | 50,000 | | 27 | 11, 76 | 33 |
| | 50,000 | Work that can wait gets rounds of its own (8d0ce4c94) | 14 | 15, 49 | 27 |
| With a profiler | 40,000 | The same | 18 | 16, 53 | 26 |
| | 40,000 | Fewer misses, the governor (9ae42abfd), and others' changes such as a beat of 2 ms | 26 | 12, 49 | 22 |
| | 40,000 | A backlog's pulls start one event at a time (c24947d6d) | 13 | 8.6, 27 | 14 |

On a 32-core machine, two clusters of three ran side by side at scale 1, with their files in memory. Each row is three such pairs, and the host took CPU from the first.

| Step alone | Enqueue p99 in the recovery before, ms | After |
|---|---|---|
| Rounds of their own (8d0ce4c94) | 240, 146, 72 | 60, 53, 39 |
| The governor (9ae42abfd) | 74, 48, 45 | 56, 52, 42: no clear gain |

## Threads for peers

A thread for peers [had lost before](loops-and-beats.md#which-sockets-get-threads), judged in calm. We tried again in a recovery: three nodes at scale 2 on a quiet 32-core machine, with a stall of 8 s and files in memory.
Each row is one run, in the order 1, 3, 2, 4.

| | Enqueue p99, ms: calm, stall, recovery | The busiest loop in the recovery | Server µs a job then |
|---|---|---|---|
| The loop owns its peers' sockets | 17, 20, 37 | 81% | 107 |
| A thread writes to peers | 12, 16, 30 | 71% | 104 |
| **And another reads them** | 14, 16, 24 | 65% | 108 |
| No such thread, and a beat of 4 ms for 2 | 15, 22, 39 | 77% | 104 |

All four drained at about 175,000 jobs/s. Each node had a third of the cores. With four cores each, at scale 0.6, the two threads gained nothing and cost 5 to 6% more CPU. So a node has them from ten cores.

## Why the governor stays

We had hoped that priority in the loop would replace it. But on six two-core machines a recovery gave an enqueue p99 of 382 ms with the loop far from full.
A drain also competes for the network, the disk and the cores, and only the enqueues' own delay shows all of those.

## The loop's work for a job

On one node a calm job costs the loop 12.5 µs, and no line of the profile has over a thirtieth of that. These are the lines that we went after, in µs a job of a recovery, from one profile before and one after.

| Line | Before | After | Change |
|---|---|---|---|
| A new job's lane in the relay | 0.52 | Under 0.1 | It is found by the identity of its name |
| Filters of cold IDs | 0.76 | 0.28 | All of a batch's words are fetched first, so that the misses overlap |
| A report's job | 1.2 | 0.4 | Likewise |
| Entries ahead of the leader's disk | 0.1, and 0.5 on three calm nodes | Under 0.1 | They are kept whole, not copied job by job |

The whole loop went only from 20.7 to 19.6 µs, but the beat was halved in between. On the 32-core machine, in unpaired runs, it went from 40.6, 41.3 and 39.6 to 39.5, 40.1 and 39.5. **Our aim of halving it was missed by far.** As [before](cache-misses.md), removing one miss uncovers the next.
One guess was plainly wrong: the profile blamed 0.5 µs on a skip list, and still did once the list was empty. Those samples seem to belong to the inlined call after it.

Both figures include b9632633b, in which the reads of retries and delayed jobs shared a task. That saved their readers 1.1 µs a job, and was taken back: it put them behind a backlog's events,
and in one case of `WorkerCrashTest` a crashing job ran three times instead of two. We did not trace why.

Not built, with our estimates:

| Idea | µs a job | Against it |
|---|---|---|
| Followers do not look up a hot job's type | 1.5 | A new leader would do it for up to 400,000 jobs while enqueues wait |
| Followers apply late, and skip finished jobs | 2 in calm | Nothing under a backlog, where the loop is full |
| Taking in a spill in slices | | Its pauses of 6 to 11 ms have no peak either, and a job would be both hot and cold |
