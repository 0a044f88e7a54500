# Why enqueues were slow in a brownout

## The problem

`brownout.json` failed at scale 1 on enqueues alone, with a p99 of 59 to 84 ms against 25. The slow ones came in the first seconds of the recovery, and [the cause was not known](closing-runs.md).
Averages by thread could not show it, as no thread was over 80% busy.

## How we found it

Three records on one time line, in a copy of the workload with a stall of 8 or 30 s:

- Each thread's time on the run queue, from `/proc/PID/task/TID/schedstat`, ten times a second.
- The JDK's flight recorder, for syncs, deoptimisations, class loads, collections and locks.
- A watchdog that takes the stack of any round that has lasted 6 ms ([brownout-tail-watchdog.patch](brownout-tail-watchdog.patch)). This one settled it, and should have come first.

| Suspect | Evidence | Verdict |
|---|---|---|
| The disk | With copying, no sync took over 12 ms in a run whose p99 was 29 | Not the cause |
| The collector, or locks | No allocation stall, and one wait of 3.5 ms on the log thread in 30 s | Not the cause |
| Spills | With kept segments, every 4 s all three nodes spilled all three shards within 300 ms, in rounds of 20 to 40 ms. The stall's own p99 was 36 | A cause; see [backlog-tails](backlog-tails.md) |
| Cold code | 110 deoptimisations in the first half second of the drain. One first call of a record's `equals` held the log thread for 50 ms. The compiler took 1.4 cores through the stall | A cause |
| The drain's first second | 4,000 types pulled at once. A node pulled 39,000 jobs a second while its workers finished 30,000, and the log thread waited for a core for 15 to 25% of the time | A cause |

## What we changed

**The rehearsal has a brownout.** It had only quick and slow jobs of 200 bytes, so it never kept a segment, failed a job or read a deep backlog. Beside a node with the old rehearsal in the same run,
a node with the new one deoptimised 264 times against 330, and loaded 181 classes against 225, of which 15 were on the log thread against about 60 in an earlier run. The compiler's work moved earlier and did not shrink.

**The drain yields early, and starts at its share.** The governor had no limit until enqueues had queued for 20 ms on average, by when their p99 was lost. Its own readings showed a sharper signal:

| Log thread busy | Mean time in queues |
|---|---|
| 45%, in the stall | 1.3 ms |
| 70 to 80%, in a steady drain | 2 to 3 ms |
| In the 100 ms before each spike | 5 to 12 ms |

A fixed 5 ms had been [tried before](threads-by-load.md), and cost `bench depth` a third of its drain, because batches queue that long whatever the drain does. So the governor now learns the delay that there is while the drain has no surplus,
and lets the drain add 4 ms to it, as LEDBAT does for a link. A limit also never grows past one and a half times its use, so every drain starts from its guaranteed share.

Alternating on an idle machine at scale 1.5, in a copy of the workload with a stall of 18 s, 85242a08 against the same with this governor. Times are the slowest enqueue, in ms.

| | Before | After |
|---|---|---|
| In the first second of the drain | 111, 245, 106 | 68, 113, 34 |
| In the second | 133, 67, 36 | 37, 107, 63 |
| In the recovery of the database | 2,550, 74, 65 | 73, 56, 62 |

That is a gain at the onset, within much noise. The same sitting showed something worse, which the governor neither caused nor cured. In two runs of three on each side, and late in a third, enqueues fell seconds behind
in the recovery while a third of the machine was idle. We first blamed checkpoints that waited behind the drain's reads. It was the disk, which slows to about 450 MB/s after 12 to 20 GB of new blocks, where that scale needs 555 ([backlog-tails](backlog-tails.md)).

## What did not help

Lowering the priority of the compiler, the readers and upkeep, with a short scheduler slice for the log's threads, left the run-queue waits as they were: the threads that take their cores are the workers' and the clients'.
[Flags for the compiler](cache-misses.md) halve its work, but make every job dearer for good.
