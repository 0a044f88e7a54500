# Sharing worker slots by feedback

This entry is about the first controller, which has since been [rebuilt](slot-controller-rebuilt.md).

[The lanes](slot-policy.md) kept healthy types going while a downstream slowed politely in a large fleet. A new user's first try was different: one
`LOCK TABLE`, one worker of 16 slots, and 3 of 350 healthy jobs started within a second. The lanes also did nothing for a downstream that collapses or is down, or for a
broken worker. And their test ran one seed.

## The judge came first

The dispatcher's model had a workload format of its own, written in Java. It now reads the files of `tidewater bench`, and uses that tool's
arrivals, handlers and checker, so an incident can be run in simulated time or on real nodes from one file. The format gained downstreams that hang or collapse, workers that fail or stall, and three
metrics. Old incidents became files in `workloads/isolation/` with their limits unchanged.

On ten seeds the lanes passed `brownout.json` at scale 0.02 only once. They failed every hang but two, every collapse, the outage and both faulty workers.

## What was built

[docs/scheduling.md](../docs/internals/scheduling.md) has the rules. There are four ideas.

- **Strikes.** A start must be vouched for by a completion, as in TCP. Any job that is on time clears the count. This replaces the lanes' usual slots, quick jobs and slow line.
- **A slot for each idle type.** Types with strikes leave that much free. It is what makes a pool of 16 work, where a sixteenth is one slot.
- **One search for all slowed types.** A limit for each type cannot go below one slot, which is why [the first adaptive try](slot-policy-adaptive.patch) lost. Nor can delay alone tell a queue
  from a downstream that has simply become slower. Lowering the shared limit and measuring completions can.
- **A breaker for each type,** and a likelihood test for each worker.

The lanes are in [a patch](slot-controller-lanes.patch) that puts them back under the same judge. The two never ran behind one interface in one build.

## Results in the model

The 50 small scenarios. The lanes ran on seeds 1 to 10, before the relay's sessions were rebuilt. The controller ran at commit 90b9e4a on seeds 101 to 160, which
had played no part in its tuning. The aim was 100 seeds, and there was time for 60.

| | Lanes | Controller |
|---|---|---|
| Runs that pass | 371 of 500 | 2,966 of 3,000 |
| Scenarios that pass on every seed | 36 | 38 |
| Four hangs | 2 of 40 | 236 of 240 |
| Five collapses | 0 of 50 | 297 of 300 |
| The outage, and two faulty workers | 0 of 30 | 180 of 180 |
| A slow database on 4 slots | 0 of 10 | 53 of 60 |
| `busy-fleet` | 10 of 10 | 53 of 60 |
| `takeover-paused` | 9 of 10 | 54 of 60 |
| `swelling`, `long-jobs-small` | 10 of 10 each | 58 of 60 each |
| `shifting`, `strained`, `lone-backlog` | 10 of 10 each | 59 of 60 each |

After one more fix (78589a6) the four hangs passed 99, 100, 100 and 98 seeds of 100. On four slots 88 passed, and nine of the misses there were on the database's use, which rests on a handful of calls.

Large scenarios ran on one seed each. The controller passed `any-fleet` on 12,000 and 120,000 slots, and `many-types.json` on 3 and 30 dispatchers, with a worst type of 550 and 552 ms.
With the lanes that was 476 and **9,153** ms.

## On real nodes

Three nodes and the generator on one quiet 32-core machine, one run each. The lanes are commit aa9cc65 and the controller 1fdca8c, which differ in other things too.

| Wait of healthy types, ms | Lanes | Controller | Limit |
|---|---|---|---|
| `many-types.json`, p99 in the incident | 52 | 34 | 100 |
| The same, worst type | **2,049** | 562 | 1,000 |
| `brownout-short.json`, p99 | 20 | 24 | 100 |
| The same, worst type | 43 | 171 | 1,000 |
| `shifting.json`, p99 | 11 | 10 | 100 |

Both missed the enqueue limit of `many-types.json`, with a p99 of 33 and 34 ms against 25, and met all else.

On a busy machine, with the three reproductions that prompted this work:

| | Lanes | Controller |
|---|---|---|
| Ten types hang on 16 slots: healthy jobs that start within a second | 3 of 350 | 350 of 350 |
| A collapsing downstream: useful calls a second, of 400 | 0 | 366 |
| A 55 s outage with 10,000 jobs: failed calls; jobs done a minute after it | 40,000; 0 | 668; 9,861 |

Eight files of `workloads/isolation/` also ran there, side by side. All were void, as the generator lagged. Seven met their limits all the same. `outage.json` did not:
it drained in 9 s, not 6, and its healthy type's p99 was 128 ms. The cause was not found.

## What went wrong on the way

| Seen | Cause | Change |
|---|---|---|
| Rare healthy types waited 7 s in a pool that was merely busy | Untried types had to leave slots free, and prompt ones never did | They count as untried only while slots are not coming back, and have a few of their own |
| A healthy type waited 21 s | Two late jobs put it under the shared limit with 200 slow types | It takes four strikes to join, unless an overload has been found |
| The limit sank to 1 while the database stayed swamped | Types left the limited class when a job was far shorter than its mean, which was stale | That exit was removed |
| Jobs of a type waited 1.4 s in a busy pool, and then for good | Once it was throttled only its long jobs were running, so it looked like a long type | The age of running jobs counts only while it holds half of its usual slots |
| `shifting.json`: 4.5 s in the second incident | Strikes from the first were still there | They end with their shortage |
| The same, on one seed in ten | The database recovered during a try, which passed for a gain | A gain that no step explains ends the try |
| Real nodes got 283 of 400 calls a second, and the model 360 | The limit was lifted now and then, most likely after a gap in the jobs, and the flood undid it | A limit that was found outlasts a gap; 343 and 350 |
| Three dispatchers got 34% to 79% of a collapsing database | Each gains by sending more, at the others' cost | One searches, and the others follow |
| A poisoned type's jobs died after 58 s, not 30 | Its retries waited in the log behind held first attempts | A pull can ask for retries only |
| Messages grew with the square of a queue's width | Each dispatcher told all the others of strikes | The first passes them on |

Tried and dropped:

- A wider overdue threshold for types with little history. Early slow jobs then passed as on time, and the healthy p99 on nine dispatchers rose from 1 to 384 ms.
- Ordering trials by how late the job was. It did not help `busy-fleet`, and the worst type of `many-types-small` went from 552 to 2,069 ms (medians).
- Serving untried types in order of arrival, and not by their last good job. The p99 of `brownout.json` at scale 0.02 went from about 100 to 250 ms.
- Larger floors for the first strikes. They helped that workload, and cost `many-types-small` its worst type (3,380 ms against 123). Making a suspect wait half a second did most of the good with none of the harm.

A wrong guess: that a throughput-seeking cap could be the only mechanism. It cannot react within the 80 ms in which a busy type fills a small pool, and it says nothing of a hang.

## What still misses

- **It is not much simpler.** The aim was a third of the constants. There are 21 named ones, each with its reason, against 30, and about 43 numbers inline against 47, most of them a half or a quarter.
  The code is longer than the lanes were, though it also does three things that they did not.
- Twelve scenarios miss on some seeds, so the aim of 99 in 100 is not met. `busy-fleet` is worse than with the lanes: at the onset the slow types' first tries take every spare slot.
- With more slow types than slots, both policies fail. `brownout.json` at scale 0.02 passed 3 seeds of 6 against 1 of 10. `shifting.json` at scale 0.3 passes with neither, and its p99 is
  1.2 s on one seed, against 330 ms with the lanes.
- One limit serves all the slowed types of a pool, so two collapsing downstreams are not told apart.
- A due retry waits behind a delayed job of its type that the breaker holds, since both are in one ordered list. The hold's bound still applies.
- A worker that fails only one of several types is not found, as its other jobs clear it.
