# One governor

## The problem

Three controllers decided what a busy node held back: a window for heavy senders ([enqueue-turns](enqueue-turns.md)), a limit on the drain ([urgent-first](urgent-first.md)) and a credit for new jobs ([past-capacity](past-capacity.md)).
A review found three faults in how they fitted together.

- The drain's controller overrode the window through a flag.
- Two of them took the fall in a node's unfinished jobs for completions. A deep shard that was handed over counted as that many.
- They lived beside the sockets. The simulator's sweeps ran none of them, and no simulated test ran the drain's.

## The choice

`Governor` makes all three decisions from one reading, and `Node` owns it. The drain's guaranteed surplus of a quarter and the credit's 0.8 turned out to be one rule: five jobs finish for every four that are saved.
It goes by counts of the jobs that leaders added, and of those whose last run was reported to them, so a hand-over or a split moves nothing.

Being in `Node` closed two known gaps. Enqueues that another node passes on take turns, as one sender for each such node. A node that only keeps the log holds senders once its own lag stands at 250 ms.

**The control laws are unchanged, and the code is no shorter.** The meters stay apart: `LagProbe`, `CpuShortage`, `LagTolerance` and `DrainMeter`. So do the loop's turns.

| Weighed on paper | Why not |
|---|---|
| Fixed shares of the loop's time, in place of the drain's limit | A drain also competes for the disk, the network and the cores. On two-core machines it once gave a p99 of 382 ms with the loop far from full |
| The drain as one more heavy sender in the window | A pull's cost comes later, with its outcomes, and how much later depends on the handlers |
| The loop's busy share, in place of the lag and its tolerance | It cannot say whether holding senders would help a delivery. That mistake once held enqueues for 25 s in a total stall |

## Wrong guesses

All are from `PastCapacityTest`, which passed for three nodes on seeds 1 to 8 and for twelve on seed 4 before the change.

| Guess | What happened |
|---|---|
| One moving average, of 0.25 s, would do for the drain's 0.2 and the credit's 0.5 | Seeds 2 and 3 failed: an enqueue p99 of 34 ms against 25, and 1,230 dials against 1,200. With 0.5 s for both, seeds 2 to 5 passed. Each keeps its own |
| The drain's meter, which the test now ran for the first time, kept twelve nodes from recovering | The run was the same without it, job for job |
| A reply of `SAVED` is a new job | A recognised resend gets that reply too, and never finishes. Each used up credit for good, so twelve nodes fell to about 150 jobs a second each, and had not cleared their backlog after 120 s. The count now comes from admission |

The old subtraction had been right about resends by accident: they were answered, and did not add to the backlog.

## What is left

Only `WatchedNode` and the capacity tests have their clients take turns (`TurnTaker`). Other tests of whole nodes hand enqueues straight to the log.

## Far past capacity

Three nodes and the load shared four cores of a busy machine, with `steady.json` at scale 0.7 and the data in memory. From the 20th to the 60th second, 18d105af finished 12,935 jobs a second and d6fce8e6 12,272.
That is one run each, twenty minutes apart, and neither was checked off. So the [earlier shortfall](cost-of-right-answers.md) of 12% is neither shown to be gone nor traced, and lapses of start leases were not counted.

## Dials in an overload

After this change `PastCapacityTest` counted 1,171, 1,285 and 1,338 dials on its three seeds, against a limit of 1,200. All were to witnesses.
A witness's connection was closed after 3 s and kept only once it had been dialled again, and each client went through that for each witness. One such return now keeps all of a client's witnesses, which gave 982, 1,145 and 1,162. The margin is thin.
