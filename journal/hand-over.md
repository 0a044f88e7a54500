# What a kill, a return and a join cost healthy jobs

The aims are 1.5 s for a kill, and 0.5 s for a planned change. All runs here are `scripts/small-nodes --quick` with three nodes of one core and their data in memory, on a shared machine. None checked its jobs off.
A scratch build logged each start that had waited 350 ms, each pool's tiers ten times a second, and the relay's sessions.

**The load needs cores of its own.** With one, a kill cost 2.0 to 4.9 s in three runs, and that core had no idle time for 5 s. The same build with four gave 0.96 s.

## A kill

| After, ms | Event | Floor |
|---|---|---|
| 30 | The connections break | |
| 97 | The deputy is elected | 100 from the last append |
| 196 | It has listed its backlog, in 29 ms | |
| 328 | Its session with the standby is open, so new jobs flow | Two commits, which took 230 ms on the busy core |
| 425 | The dead dispatcher is written off | 250 from the election |
| 834 | Its start lease is over, so all jobs flow | 820, now [counted from the kill](start-lease.md#from-when-a-successor-counts) |
| 1,000 | The last late job has started | |

## Slots in a stall

In a brownout slow jobs hold all but a sixteenth of the slots, for 5 s each. Healthy jobs need about 30 of a node's 840 in calm. While a node or the workers are held up for 300 ms, they need 140 to 400.
So most late jobs sat in a dispatcher's buffer with no slot, often at a node that the change had not touched.

| Cause | Change | By itself |
|---|---|---|
| The reserve grows only once healthy jobs wait, and slots come back at a fifth of the pool a second | A change of members, shards or seats makes it a quarter at once, if slow types are waiting. It shrinks again in 8 s | In one traced return an untouched node had 55 slots free, and 172 as the lead moved. Its healthy jobs then ran 180 at once, and none was late |
| After a stall the reserve is half of the pool. A type that was half a second behind had to leave it free, so busy types waited 3.6 s beside 900 free slots | A quick type that is on time, and under 6 s behind, may use it | Not timed. `scripts/pass-rates small 913000 4` passed 219 of 220 runs with and without it |

The price of the first is that slow types run on three quarters of the pool for those seconds. That costs nothing where they only stand in line at their downstream.
A reserve that is always a quarter would cost a downstream that is slow but not full a fifth of its rate, and was not tried.

With both, and other changes, nine scenarios with several dispatchers or a hiccup passed 34 of 36 runs from seed 914000. Both misses were `many-types-medium-on-9`, which passed 10 of 12 seeds, against 11 at 078c51e76.

## A join

Three shards become eight, in five splits. They began 2 s after the node had started, and it led each new shard with nothing compiled. The planner now waits while a newcomer warms up.
With the larger reserve that took the longest wait from 2,650 to 931 ms, in one run each.

**The rest is the split's own pause.** In the first split about 500 ms passed from the parent's giving up its range until the child's jobs started, and those that it had recalled were older still. Later splits cost up to 500 ms.
The child would have to open its session before it owns the range. That was not built.

## A stop or a drain

A stopping node passes its lead on at once, and its seat with the next map. In one trace the new leader was elected after 158 ms, had a session with the old dispatcher after 356, and with the new one after 485.
Each session waits for a commit, on a core that has just got half as much work again. The lead's move in a return has the same pause, of 80 to 240 ms.

In one return, enqueues took 670 ms while the node caught up, as its leaders' entries awaited a majority. That was not traced.

## Before and after

Seeds 1 to 3, with the two builds in turn and four cores for the load. The machine's load average was about 70, and those four cores were not ours alone. The later build has many other changes too.

| The longest healthy wait, ms | 078c51e76 | f7468e22a | Aim |
|---|---|---|---|
| A kill | 1,080, 1,150, 1,580 | 2,400, 1,250, 1,650; then 1,410 and 923 on seeds 4 and 5 | 1,500 |
| Its return | 1,050, 635, 495 | 743, 542, 562 | 500 |
| A stop, the start after it, and a drain; one run | | 589, 507, 144 | 500 |

**So the script shows no gain at a kill, and here only the drain met its aim.** The traced builds had 959 and 1,110 ms at the kill, and 571 and 459 at the return. Before the reserve grew ahead, a restart of two nodes in turn had 571, 837, 485 and 769, and a drain of one of four 618.
Six nodes on disks, in one run on a noisy host, had 1,580 and 614.
On an idle machine at 93f9752a0, seeds 2 and 3, the kill cost 1,550 and 934 ms and the return 226 and 356, which meets that aim. No earlier build ran beside them.

None of the runs in the table was traced. What their lines for each second show:

- In the runs of 1,650 and 1,250 only the group with long handlers passed 1,030 ms, and the 1,650 came within a second of the kill. That job was therefore due well before it, when no healthy job waited 100 ms.
  We infer a rerun. The script counts every start of a first attempt, and a job that began in the dispatcher's last second runs again as one. Such a job shows up to 1 s more than the start lease's 820 ms, so the script's floor is about 1.8 s whenever one occurs.
- In the run of 2,400, completions fell to a quarter for a second while enqueues stayed under 230 ms. Runs with one core for the load looked just so, and this one had a wait of 400 ms before any fault. A cause in the product is not ruled out.
  The new suspect is that each subscription now [waits for a round of clocks](bugs/paused-dispatcher-starts-cancelled-job.md), and workers that move open many.

The next step is five traced runs on idle cores, with reruns counted apart.
