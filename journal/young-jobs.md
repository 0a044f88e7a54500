# Young jobs flow by shard

## The problem

On small nodes healthy jobs waited 2 to 10 s whenever a shard changed leader or place, and 15 to 33 s on real servers. A trace at 18d105af showed why.
A job that missed its push could only be pulled, type by type. After a hand-over a shard served 720 to 1,060 pulls in 8 s, for two jobs each, and about 600 were for slow types.
Healthy types stood in that line. A busy one was held as soon as nine of its jobs had waited 250 ms, and then caught up by pulls of four.

There were four ways round the pulls by then, each for one case: a line of payloads in `Credit`, `LatePushes` for keys' turns and a new leader's jobs, a list of the 2,048 latest jobs, and an exemption from the drain's meter.

## The choice

One rule replaces those four. When a lane is reviewed, it is either young and streamed, or announced and pulled. [The architecture](../docs/internals/architecture.md#relay) has the rule.

| Option | Verdict |
|---|---|
| A sorted list of the numbers of the jobs that missed their push, as in a prototype | Memory for each job, and each way into a lane must remember to add to it. A lane must also not be announced while the list covers it, which took a second list |
| Put the jobs in flight at once, in a line of references | Cancels and holds would have to reach jobs that no dispatcher has. Rejected on paper |
| **A heap of lanes, by their first job** | Built. Jobs stay in their lanes until there is credit, and every way into a lane ends in its review |
| Young means 10 s, as in the prototype | In a brownout's first seconds the slow types' backlogs would go first, being older, and fill the buffer. Rejected on paper |
| **2.5 s, counted from when the lane began to wait** | Built. A slow election cannot make a lane old |

The dispatcher holds a type with no strikes only when it is 2.5 s behind, and releases it within that. A start lease that lapses no longer holds any type. The relay just streams nothing until it can grant the next.

`PullLine`'s overtaking was to go too, and stays. A healthy type's delayed jobs on disk, and a type that has fallen over 2.5 s behind, are still pulled among a drain's.

## What the stream broke

| Test | Cause | Change |
|---|---|---|
| `SuspectPollsTest` | 15,000 crash suspects filled the buffer, and no hold or eviction reaches those | Suspects are pulled |
| `BrokenWorkerTest` | A backlog that was streamed passed for fresh jobs, and its type completed 68% of its best | A pushed job's wait counts from its due time if its lane has a backlog. Counting so for all jobs passed the same 48 runs of three scenarios, but would make every type a backlog after a pause |
| `TurnsTest` | High jobs came before the pull of the normal ones was answered, and passed them 20 times | A priority whose turn has come is awaited for 100 ms, as a higher one already was |
| `InheritedHangTest` | A pool of 32 pollers took itself for 23, as it counted polls only while jobs waited, and so kept a reserve of one | Polls are counted as they come |
| The same, later | A new leader's open leases come with its scan, 50 ms after buffered jobs may start. The list of latest jobs had hidden that | The last round's list lasts another 500 ms. Our first guess, that leases on disk were read too late, was wrong |
| `WorkerRequestTest` | A first job of 50.4 ms is overdue, so its type learnt no habit, and its worker passed for faulty for good. The old code did the same at 6 of 60 starting times | Only a type with a habit can make a worker late |

## The waits then lay in the dispatcher

`scripts/small-nodes` with three nodes at 2,100 jobs/s each, and the load on a single fourth core. Each row is one run, and that core's own stalls are in the figures. A line was logged for each start that had waited 400 ms.

| The longest healthy wait, s | The kill | The return |
|---|---|---|
| The stream (2876e7fb) | 3.8 | 16.2 |
| The same, with the logging and earlier faults | 2.4 | 2.4 |
| And short jobs stay out of the limit, and [a rehearsal](warm-return.md) | 1.2 | 0.9, but for one type's 12.4 |
| And a try after a stall, with [seats in the map](seats.md) | 2.3 | 1.3 |

In the logged runs most late jobs had been pushed, and then sat in the buffer beside hundreds of free slots. Runs are timed at the dispatcher, so a strained node makes every type slow.

- A busy type whose 3 ms jobs took half as long again joined the slow types' limit, among 700 types with jobs of 5 s. Now a type does not join while its jobs are under an eighth as long as those, unless an overload has been found. Without that exception, this rule and the next took one seed of `collapse-and-early-hiccup` to 79.8% of its best, where 80 is the limit. With it the worst of eight seeds is 81.5%, against 87% with neither.
- One type got four strikes in the stall of a hand-over, and then waited 12 s for its turn among the slow types. Now it is tried again if its last job was far shorter than their line.

[Two further rules](young-jobs-more-ways-out.patch) were rejected.

| Rule | Result |
|---|---|
| A short job that is on time takes its type out of the limit | `collapse-and-hiccup` fell from 8 seeds of 8 to 1. There the stalled healthy types have the long jobs, so the guilty ones got out |
| The try is given though a job of the type still runs | One case of `MixedCollapseTest` fell from over 70% of its best to 54%, though only together with the first rule above |

**Left.** In the last run the busiest type still sat for up to 1.7 s beside 1,100 free slots, and we did not find which rule held it. [It was the reserve](hand-over.md#slots-in-a-stall). Other jobs waited a second at nodes that no fault had touched, with the pool full: slow types hold all but the reserve, and healthy jobs need more slots when every round trip is longer.
The root of the first is that the dispatcher's lag counts as run time. A worker could report how long its handler took. That was not built.

## A broken link

A relay judged a broken link by `RunningTime`, which slows down on a strained node, so the dead dispatcher was written off up to 1.9 s into a term. It now goes by real time, once the node has itself run for 50 ms. In the first run above that took 309 ms from the election.
The jobs still wait for the start lease, which ends 820 ms after the election. So a kill costs at least 1.1 s.

## Old backlogs

A backlog of 300,000 tiny jobs in 100,000 types, with three cold nodes and two workers on four cores. One run each.

| | Finished after 33 s |
|---|---|
| e5dee800 | 2,600 |
| Gradual | 126,000 |

Each round named all types at once, and a dispatcher then sent as many pulls as its buffer had room for, in one message. Either stalled the other side until the round or the term ended, and the next began again.
`Prefetcher.unblock` also copied every waiting lane three times each 50 ms, which was a third of the dispatcher's samples.

At dd247e92 all of it drained in 56 s, in one run.

Now the relay names 256 old backlogs for each message that it hears, a dispatcher sends 512 pulls at a time and keeps 8,192 open, and its passes get rarer as the line grows. These were not timed singly, and leaders still changed by themselves in that run.
A fixed rate, such as the prototype's 150 a second, would take eleven minutes for these types.

The same search found that a dispatcher with no worker of a wide queue dropped the queue's record with its last evicted type, and so never asked for workers. Those jobs never ran. A simulated storm showed it, and `SharingTest` now does.

## What it costs

`brownout-short.json` at scale 1 on an idle machine, one run each: 156 µs a job and an enqueue p99 of 14.0 ms at 2876e7fb, against 161 µs and 15.6 ms at 52e0b205. Both passed.

| `scripts/pass-rates small 771000 8` | d169ded9 | d6fce8e6 |
|---|---|---|
| Runs that pass | 433 of 440 | 433 of 440 |
| `lone-backlog` | 7 of 8, and 58 of 60 further seeds | 6 of 8, and 58 of 60 |
| `brownout` at scale 0.02 | 4 | 4 |
| `takeover-paused` | 7 | 8 |
| `many-types-medium-on-9` | 7 | 7 |

The model's shard now streams too, and charges as much for a streamed job's read as for a pulled one's.

## At full size

`scripts/small-nodes --quick --seconds 80` with six nodes on an idle machine, seeds 1 and 2. The second row also has [seats](seats.md) and [the warm return](warm-return.md), so it does not say what each gains.

| The longest healthy wait, s | The kill | The return |
|---|---|---|
| 52e0b205 | 1.47, 1.76 | 5.7, 4.8 |
| 8e4e898a | 1.65, 1.73 | Not measured |
| The aim | 1.5 | 0.5 |

Those runs showed 0.28 and 0.17 s for the return, which we first took for the aim met. But they ended 27 s after the node started, and a warming node takes its lead after about 29 s and its seat after 33.
The runs of three nodes that do cover the hand-back had 1.3 and 3.3 s. The script now runs for 100 s.

`failover.json` passed its one run at 8e4e898a.

**The kill is no better.** Its slowest enqueue took 0.45 to 0.87 s, and the lost dispatcher's jobs wait 820 ms more for its start lease, which a new leader counts from its own election. That sum is about the wait, though no job was traced in these runs.
The next step is to count the lease from when a majority last heard the old leader, which voters could say in their votes. That would take the election's time off. [It was built](hand-over.md).
