# Sharing worker slots

This entry is about the lanes, which [a feedback controller](slot-controller.md) has since replaced.

When a database slows down, the types that call it keep their slots while they wait, and fill the fleet in about a second. The
queue does not know which types those are. Healthy types must keep starting within 100 ms, the database must stay busy, and a
backlog with nobody to harm must get the whole fleet.

## Method

`Model`, in the dispatch module's tests, drives the real dispatcher in simulated time with fake shards (2 ms commits, reads of
1 ms), workers and first-come downstreams. `Workloads` holds brownout.json at several scales and other incidents, most
written to defeat one signal that a policy might lean on. Run `io.tidewater.dispatch.Model 'brownout-1.0'` from the test class path;
`-Dseed=N` picks the seed. Waits leave out the enqueue, so 1 ms is the floor.

## Three policies

- **Equal shares.** The waiting type that holds the fewest slots goes next.
- **Adapted concurrency** ([patch](slot-policy-adaptive.patch)). Equal shares, and once half the fleet is busy each type has a
  limit. It grows by one for a completion, and shrinks by a half for one that took three times the type's best mean. By Little's
  law that is the point where more slots stop bringing more completions.
- **Thresholds on free slots.** Types are sorted into lanes by what they have done, and each lane may dig into a reserve of free
  slots to a different depth.

The p99 wait of healthy types, then that of the worst single type, in ms, on seed 1 at commit 337547c. Bold misses the workload's limit.

| Incident | Equal shares | Adapted | Thresholds |
|---|---|---|---|
| brownout, scale 1 | **20,252 / 26,152** | 3 / **1,328** | 1 / 8 |
| brownout, scale 0.1 (1,200 slots, 700 slow types) | **21,397 / 27,039** | **10,872 / 20,271** | 1 / 540 |
| brownout, scale 0.02 (240 slots) | **20,911 / 26,719** | **20,012 / 26,989** | 1 / 774 |
| The database stops altogether | **17,531 / 18,674** | 2 / 3 | 1 / 1 |
| It falls just 5% short | 20 / 33 | 2 / 102 | 1 / 1 |
| The dispatcher starts during the incident | **25,016 / 25,437** | **22,003 / 22,357** | 3 / 363 |
| Healthy jobs take a second | **32,434 / 32,868** | 1 / 2 | 1 / 1 |
| Healthy types fill 70% of the fleet | **31,972 / 32,099** | **29,998 / 30,106** | 4 / 45 |
| 400 pollers, one job each | **12,652 / 13,193** | **13,322 / 13,840** | 4 / 470 |
| 40 pollers, ten jobs each (limits 250 / 2,500) | **18,448 / 18,990** | **18,570 / 18,994** | 197 / 1,365 |
| A burst of 2 s jobs: healthy p99; the burst's share of slots | 71; 99% | 10; 95% | 1; 93% |
| Twenty backlogged types and nothing else: share of slots | 100% | 100% | 94% |

All three kept every downstream fully used. Thresholds were tuned on these incidents and the adapted limit was not tuned at all, so
the gap is overstated. But its failures are structural. A limit for each type cannot go below one slot, and 700 slow types at one
slot each fill a small fleet; its best run time is learnt wrongly if the dispatcher starts during the incident; and it cannot
tell that a thousand types share one line. Equal shares fail because the share, about 16 slots, is less than the 65 that the
busiest healthy type needs.

Thresholds won, at the price of a sixteenth of the fleet standing idle beside a backlog. They borrowed one idea from the loser: a
type whose run time has grown is given less.

## How the lanes came about

The first version had three lanes and a fixed reserve. It passed brownout.json at scale 1 at once, which proved little: it failed
seven of the fifteen smaller runs.

| Seen | Cause | Change |
|---|---|---|
| Total stall: healthy p99 of 16 s | Each of 300 rare types looked quick from its past, and took two or three slots of a reserve of 125 | Only a job that finished during the shortage proves a type quick. Others get one trial at a time, and not from the last slots |
| Scale 0.02: 8.5 s | Those trials alone need more slots than the reserve, and the busy slow types had taken the rest | When slowed types hold a tenth of the fleet the reserve is half of it, narrowing over a minute |
| With that, a lone backlog got 65% | The baseline was learnt from the first jobs to finish, which are the shortest | The baseline is slots held over completions, and needs 2 s of calm |
| Scale 0.1: one type waited 2 s | One straggler made a heavy-tailed healthy type look slowed | Behind a slow line no job is quick, so one quick job excuses three long ones |
| Pollers: 1.8 s | The limit on the backlog came only after starvation was seen | The reserve is counted in polls that were seen waiting side by side |

A wrong guess: that the reserve is what protects healthy types. In a large fleet order does that, since slots free up thousands of
times a second. The reserve matters in small fleets and total stalls.

A reserve for pollers cannot be a share of running plus waiting, as it is for subscriptions. A client with one poll open and a
hundred jobs running would look like a full fleet, and be refused jobs for ever.

## What other workloads found

The policy above passed 43 of 45 runs on fresh seeds, and that flattered it. Workloads that had played no part in the tuning found
faults on real clusters at once. Each was then reproduced in the model, and stays there.

| Seen | Cause | Change |
|---|---|---|
| shifting.json: a group waited 4.7 s in the *next* incident | Its mean run time still held the last one | Two short jobs override the mean, and jobs from before a shortage count for nothing in it |
| 120 HTTP pollers: healthy p99 of 900 ms | Polls already filled in a flush still counted as spare, and the known size of the fleet collapsed whenever pollers were between requests | Both corrected; the p99 is now 17 ms |
| Pollers with batches of ten and 15 ms between polls: 4 s | Waits of a few milliseconds counted as a shortage, so no baseline was ever learnt | A shortage needs a wait of 40 ms. Slow jobs also share polls with each other, not with quick ones |
| Healthy jobs in bursts: 114 ms | Between bursts their slots look spare | The reserve widens each time a prompt type waits 25 ms |
| One type waited 17 s with no job running | Slot time that it had used in calm times counted as debt | A type owes one job at most |
| shifting.json in little memory: 4 s | Rare healthy types were evicted, and their pulls queued behind 700 slow ones | Eviction and pulls ask the same diagnosis as slots do |

The last change has a price: in brownout.json 187,000 of 10 million jobs are evicted and sent twice, against 30,000 before.

Tried twice and dropped: letting a few second tries jump the reserve. It moved the misses at scale 0.02 about, and raised the p99.

## On real clusters

Eight of the workloads first ran at full scale on real nodes after all of the above, and seven passed. The rest of this table came from long-jobs.json, from
resize.json, and from making the model's nodes pause.

| Seen | Cause | Change |
|---|---|---|
| long-jobs.json: quick jobs waited 1.6 s | A type may double its slots and stay blameless, and the first lane may take any slot. Long jobs that usually held 40% took all | Long jobs have lanes of their own, which leave the last slots |
| The same with 80 slots: 2 s | Rare quick types stood in a later lane, behind long jobs that could not start | A slot that long jobs must leave goes to later lanes |
| resize.json: 2 s | Long jobs kept the free slots below what a trial needs | Once long jobs are known to be the cause, a quick job from before the shortage counts as proof |
| A heavy-tailed healthy type waited 1.1 s with 4,500 slots free | Running jobs are mostly the long ones, so their age looked like a slowdown, and more so once no new ones started | The threshold allows for the usual age, from the mean square of run times |
| The same | Its usual slots were a third of the truth, as the mean starts from zero | The mean is divided by its weight so far |
| A new dispatcher gave a busy healthy type one share among 700 | It has no history, and in a recovery the backlog's jobs are hardly slower | A type under a second behind may hold eight shares |
| retry-storm.json on a slow machine: 300 rare healthy types waited 2 s | Retries kept many types just within bounds, and together they held the pool below what a trial needs. In the model (`swelling`), 5.5 s | Trials have a thirty-second of the pool of their own; now 6 ms |
| many-types.json: p99 of 1.2 s, once queues widened 3 s before the incident | A past of one second was outweighed by the slowdown's first second, so none was seen | Half a second and 50 jobs make a past, and learning slows from half the threshold |

The retry storm's cause came from a build that printed the diagnosis of any quick type that was late, after two guesses had failed in the model. One was that
long jobs had used up the half of the pool for catching up; they are now limited to three eighths all the same. A run with a standing backlog on
separate machines had healthy waits of up to 11 s that fit both causes. That episode was never reproduced, in the model (`standing`) or on real nodes.

Wrong turns. For many-types.json, squeezing the backlog to an eighth of the pool for a slowdown's first 10 s was tried before the cause was known. It raised
the worst type's wait from 1.9 to 8.7 s. With "long" at 100 ms, a fleet that was 70% full of healthy 50 ms jobs waited 125 to 175 ms, so it is 500 ms. Trusting old evidence whenever no
slowdown had been seen let the rare slow types take the last slots in a slowdown's first half second. Correcting the mean made the creeping
database worse (up to 44 ms, from 1): the bias had been helping, but only a dispatcher under a minute old.

[starved-types.md](starved-types.md) goes on from here, and has what still misses.
