# New jobs passed their type's backlog, and large polls got few jobs

**Found by** an independent, model-run check of what clients recorded.

**How it showed.** With no fault, on three nodes, about 30% of some queues' starts went to jobs under 2 s old, past a backlog of 15 s or more.
The manual says that a type's jobs start "roughly in the order in which they fell due". Only an order key is a guarantee.

**Cause.** A pull ends a shard's hold on fresh jobs, and [a type that has run dry does not repeat the hold](../relay.md#a-pause-is-not-a-backlog). That is meant for a type that waits only for pulls.
But a worker that polls for ten jobs and then pauses also empties a window of eight. Shards then pushed their fresh jobs, which stood in line as they arrived.
The window never grew, since jobs that sat for 200 ms shrank it even when the next poll took them all. So a poll for 200 got 17. 18101d19 has the same rule for holds.

**Fix.** The hold is repeated if the last job sat for over 200 ms. A window that has run dry grows, however long its jobs sat.

| In 20 s, with 330 ms between polls | Polls for 10: starts | Of which new | Polls for 200: starts | Of which new |
|---|---|---|---|---|
| Before | 587 | 184 | 1,016 | 363 |
| The hold alone | 495 | 4 | 542 | 4 |
| The hold and the window | 568 | 4 | 10,527 | 4 |

These are one seed of the dispatcher's model. On real nodes, one run each of six queues had 287 new jobs in 2,077 starts before, and none in 2,709 after. In the second run one queue polled for 50.

**Wrong guesses.** The first was that jobs without IDs lie in few shards. A queue with random IDs showed the same.
Repeating the hold whenever the backlog is over a second old also restored the order, but polls for ten then got eight, and it would hold the types that do wait for pulls.

**Cost.** A type that is taken in bursts buffers more jobs, within the same limit on memory. The effect at 45,000 jobs/s was not timed.

**Test.** `DueOrderTest`. Its two tests of polls failed before.

## Across shards, and after a failover

Three more causes were fixed in 6910e3352. A lone Java client can bring on the first two, as it stays with two shards for up to 10 s or a megabyte.

| Cause | New jobs' starts in `DueOrderTest`, before | Fix |
|---|---|---|
| Shards were pulled in turn, and one with older jobs got just one extra pull | 288 of 580 | The lane keeps each shard's oldest due time (`Heads`), and pulls the oldest. Much newer shards wait while it is read |
| A shard with nothing waiting pushed its fresh jobs until the window overflowed | 196 of 588 | A pushed job that finds no slot goes back if the backlog is much older, and its shard is held |
| A new leader pushes the enqueues that waited for it before it has found its backlog, and they stood first in line | 442 of 580 | Pushed jobs are judged again when a backlog turns up |

All three are now under a twentieth. "Much" is an eighth of the backlog's age and at least 2.5 s, so shards of like age are still read at once. A shard that gives none of its old jobs holds up the others for 500 ms.
Lanes with tenants still take shards in turn.

Pulling by age needs true ages. A shard said "now" for a lane that it had not read, and said it only once, which would have put its backlog last.
It now marks such an age as unknown, and speaks again when jobs turn up that are over a second older. Two tests in `PullOrderTest` fail without that.
An 18101d19 shard does neither, so during an upgrade its backlog may wait for the others'.

| Not built | Why |
|---|---|
| Eight bytes for each lane and shard | 100,000 types on 1,000 shards would take 800 MB. One byte is exact to 1% of the times' spread. A lane's record still grows from 2 bits a shard to 10 |
| One bit for the newer shards | Once the first of them is due, all must be pulled to learn which it was |
| Sending a fresh job back though a worker is idle | It is the stall that [the relay once had](../relay.md#a-pause-is-not-a-backlog) |

**On real nodes.** The outside recorder had counted 212 new jobs in 1,080 starts at seed 8313. It now counted 49 in 1,201 through 11 faults, which passes narrowly.
Another run, at low priority under a machine load of 120, **failed** with 166 in 508. There a restart took 32 s, and a waiting look-up also missed its job's end, [as its answer was slow](../outside-check.md#faults-and-alarms).

**Cost.** These are checked runs of `brownout-short` at scale 0.4, on 12 cores of a busy machine, in this order. None lost a job. They are too noisy to show a cost in CPU, but the waits were longer in both pairs.

| Build | Seed | CPU a job | Enqueue p99 | Healthy types' wait p99 in the recovery | Verdict |
|---|---|---|---|---|---|
| Before | 9611 | 193 us | 8.9 ms | 18 ms | Passed |
| After | 9611 | 240 us | 25.9 ms | 45 ms | Missed the 25 ms for enqueues |
| After | 9612 | 258 us | 20.1 ms | 51 ms | Passed |
| Before | 9612 | 261 us | 18.0 ms | 23 ms | Passed |

## Ties

A burst reaches its shards some milliseconds apart, so a slow worker now drains them one after another. The last pull from the first also takes what is newer there. In `ReturnedJobTest` a snoozed job thus came 298th of 900, past jobs that were 2 s older, and the test had asked for the second half.

[Letting shards within 100 ms take turns](../tied-shards-take-turns.patch) passed that test. But it adds a rule, and `lone-backlog` and `delays` passed 22 and 23 of 24 seeds with it, against 23 and 24 without.

**A wrong guess** was that only jobs of like age are passed, so b073b413 replaced the test. A reviewer let the burst wait a minute first, and the job still came 298th. The old test is back, with that case beside it.
Now a pull ends at a gap in its shard's due times of over a second and a quarter of their age. A backlog of a minute has room for 14 such gaps, so few pulls are added. Both tests failed without it.

## What is left

- Nearly all of those 49 started in the two seconds after all nodes had come back. Workers were idle, and presumably the shards had yet to read their backlogs.
  `OrderAfterRestartTest` shows it, with 64 slots and disks that take 5 ms. Over seven seeds, 29 to 128 of the first 128 starts were new jobs, and over 100 in six. With the backlog still in memory, four seeds had none and one had 30.
- The dispatchers of a wide queue do not compare ages, so each orders only its own shards. In `DueOrderTest`, with the old backlog at one dispatcher and the new at the other, 291 of 485 starts were new jobs.

Both tests are expected to fail.

[A later check](../outside-check.md#every-run) saw such bursts after other failovers too. On nodes that were starved of CPU, new jobs took up to 395 of 756 starts, all through a run.

## Tried, not kept

| Row | Tried | Result |
|---|---|---|
| K87 | A dispatcher is owed workers in proportion to its backlog's age | 149 of 490 starts were new. The test wants under 24, which would leave the other dispatcher no worker for any type |
| K88 | A new leader with a backlog on disk pushes no fresh job of a lane until it has read that lane | All 128 first starts were new jobs. They may be pulled from a shard that is back sooner, which was not traced |
| K89 | Lanes with tenants pull by age too | It passes `DueOrderTest.aTenantsNewBacklogWaitsBehindItsOldOneInAnotherShard`, which has 386 new jobs in 580 starts and is expected to fail. But a shard does not say whose jobs wait, so by reasoning a small tenant would wait out a large one's backlog in another shard |

The small tenants' 46% of K89 was not run again.
