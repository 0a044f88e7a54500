# Checking promises from outside

Two things judge what clients send and get back while nodes fail: `tidewater chaos`, and a second recorder that shares no code with it. The latest check comes first. [The rest](#rules-that-need-calm-see-nothing-on-a-busy-machine) tells, oldest first, where the checks were blind and what was done about it.

## The latest check

This is a model-run check of 0.3.0. The model had written none of the product, until it fixed one fault that it found. It listed what the brief and the manual promise, and used `chaos` and [the second recorder](#a-second-recorder-on-order-keys-and-commits-without-the-leaders-disk), which has a *general* load and a *keyed* one.

**No run lost or damaged a job, made one twice, broke a key's order or gave a false answer about a job.** But most failed a rule about time. Other work kept the machine's load at 40 to 250 on 32 cores, so this check says little about the promises of time.

### The promises

| Promise | Checked by |
|---|---|
| A saved job survives, and ends completed, dead or removed on request | Both loads, `chaos` |
| Payloads, headers, tenants and priorities come back whole | Both loads, `chaos` |
| A repeated ID or a resend makes no second job. An ID's calls are linearizable | Both loads, `chaos` |
| Only the quota refuses. Memory and disk stay within their bounds | `chaos` |
| With no backlog, a job is offered within a second | General, `chaos` |
| A node with an old or empty disk catches up before it answers | Both loads, `chaos` |
| A confirmed end is final. A recorded lease lasts. Attempts are exact, and `stale` is final | General, `chaos` |
| Delays, expiry, `run_again`, pauses and ticks hold | General, `chaos` |
| `concurrency`, rates and shared limits hold across the cluster | General, `chaos` |
| A key's jobs start in order, within `key_concurrency`, also once that is lowered. `sequence` rises | Keyed, `chaos` |
| An SQS FIFO group keeps its order, has one message out at a time, and drops repeats | Keyed, `chaos` |
| A finished job's record and result are right, and last as long as set. A look-up waits for the end | Keyed |
| A returned job keeps its place, and new jobs do not pass a backlog. `keep_dead_ms` holds | Keyed |
| Higher priorities go first, and lower ones keep a share | Keyed, by a new rule: high jobs get twice the starts of normal ones, and each lower priority four fifths of its share |
| Tenants take turns | Keyed, by a new rule: those that send 15% of a backlog get half of its starts |
| SQS finds a queue just if it has been used | Keyed, by a new rule |
| The history keeps its samples through faults, counts truly and has the backlog's episode | Keyed, by new rules |

**The rules can fail.** Records that were corrupted on purpose set off each of the 27 keyed rules that we tried. One build had `one-turn-too-many`, `lower-priority-goes-first` and `resend-not-recognised` planted together. The rules for order, priority and second jobs each caught it (seed 9406).

### Every run

Nodes were killed, paused, cut off, wiped, given old disks, restarted, added, and killed with their writes blocked. The recorder's shards had three copies unless noted. "Passing" means that new jobs took over a twentieth of a backlog's starts. "Slow return" means that a node was not ready within 60 s.

| Commit | Load | Nodes | Seed | Saved | Faults | Rules that failed |
|---|---|---|---|---|---|---|
| 83b365353 | Keyed | 3 | 9401 | 101,889 | 7 | None |
| | Keyed | 5 | 9402 | 99,447 | 3 | History. Passing, 52%. Tenants, just under half |
| | General | 3 | 9403 | 35,081 | 8 | 2 late offers |
| | Keyed | 5 | 9404 | 111,446 | 4 | History. Passing, 10%. One wait |
| a164c7eaf | Keyed, five copies | 5 | 9405 | 105,223 | 5 | Passing, 6% |
| | General | 5 | 9408 | 42,542 | 8 | 1 late offer |
| e427211c1 | `chaos` | 3 | 9407 | 220,123 | 9 | None, but `pause-holds` had no case, which fails the run |
| 5700c669c | Keyed | 3 | 9411 | 151,056 | 10 | Passing, 7%. One lost place |
| | Keyed | 5 | 9412 | 123,533 | 5 | Passing, 23%. Slow return |
| | General | 3 | 9413 | 49,423 | 10 | 5 late offers |
| | General | 5 | 9414 | 48,656 | 10 | 4,068 Java enqueues timed out as `unknown`. 1,109 late offers, and 48 other delays. Slow return. The count of dead letters |
| | `chaos` | 3 | 9415 | 177,499 | 10 | `available`, twice: not all were ready 90 s after `old-majority`, which ended the faults, and an enqueue failed. Three rules had no case |
| 89e891f83 | Keyed | 3 | 9421 | 83,739 | 2 | Passing, 20%. Tenants, 46%. Slow return |
| | Keyed | 5 | 9425 | 137,107 | 5 | Passing, 14%. One wait. Slow return. 905 jobs were still draining when time ran out |
| | General | 3 | 9426 | 17,231 | 4 | 33 late offers, and 9 other delays |
| | General | 5 | 9427 | 17,721 | 3 | 53 late offers, and 4 other delays |
| The same, on a less busy machine | Keyed | 3 | 9421 | 92,546 | 6 | None |
| | Keyed | 5 | 9425 | 99,454 | 8 | A node stopped unasked |
| | `chaos` | 3 | 9432 | 19,867 | 5 | None, but `prompt` and `crash-isolation` had no case, which fails the run |
| | `chaos` | 5 | 9431 | 25,420 | 5 | The same |

Five more runs have no verdict. We stopped `chaos` on five nodes (9416) as it began, for lack of CPU. A time limit cut off four on 89e891f83 (9421, 9422, 9423 and 9414). Three of those lack their last listings, without which the rules for loss and order cannot be judged.

### Faults and alarms

| What was seen | Outcome |
|---|---|
| A returning node gave an empty or old history | [Fixed](bugs/returning-node-gives-old-history.md) in e6d9ab589. Later answers lacked at most a recent sample |
| A sample of the history was replaced by another of the same 10 s | Harmless: two keepers took one. The rule now compares spans |
| New jobs pass a backlog after any failover, and all the time on starved nodes | [Open](bugs/new-jobs-pass-backlog.md#what-is-left). Its known issue had named only a restart of all nodes |
| A waiting look-up showed its job as unfinished, though the job ended during the wait. An earlier run at seed 8313 had one too | The answer was true during the call. Plain look-ups took as long as the whole wait at those times, and `EndWait` returns a read that arrives after its deadline. That it was the first read is inferred |
| One returned job lost its place | It had waited 116 s, and was passed in the last drain by jobs that were saved a median of 1.3 s later. That is within what counts as like age |
| Statistics gave 513 dead letters, and the listing 929 | Unresolved. The next statistics gave 929. Shards were probably missing and marked so, but the recorder had not kept that field. It now does |
| A paused node stopped gracefully, unasked | It woke 0.8 s before the recorder resumed it, just as the shell that had started the run ended. So the signals evidently came from outside |
| Late offers, idle keys, slow returns, time-outs, and Java look-ups that took up to a minute | Put down to the lack of CPU, and not traced. The last two keyed runs repeat earlier seeds with more CPU, and broke no rule about time |

**Not checked:** power cuts, upgrades, backups, TLS and tokens, wrong clocks, the Node.js and Python clients, wide queues, records that are dropped for room, history older than minutes, isolation of slow types, and faults above about 1,000 jobs/s.

### Changed checks, third review

| Change | Verdict |
|---|---|
| Any busy worker excused a missed offer in the model (b00e4a3e2) | Looser than needed. Narrowed to one pool in c5c23f86d |
| `WorkerCrashTest` allowed any number of runs in company (5902f0dd0) | Looser than needed. Bounded in ddf3b34e7 |
| A snoozed job had only to follow its own shard's jobs (b073b413e) | It hid a fault: the job also passed 600 that were a minute older. fa9265203 fixed that, and restored the test |
| `FarCatchUpTest` got a fixed delay once its seed failed (c18249863) | Looser. The old case is back as [an expected failure](bugs/uneven-link-gets-few-pages-ahead.md) |
| A calm run's split counts as a move in the model (83b365353) | A little loose: it also ends the check of priorities for that script, as planned splits do. Left so |
| A poll may lose a job to slow reads (0697bd4ee) | A little loose: it does not ask that the job be limited. Left so |
| ecb84c6c5, 7e1c26eec, 6eebea5b1 and 12cdb6064, in the model and the simulator | Sound |
| Limited jobs need not drain while half of the hashes have no majority (c6f01b741) | Sound. It is a stated limit, and counts only shards that were excused already |
| `bench` judges a keyed job's wait in the window where it began (f0c10bc8d) | Sound, and the same as for other jobs |
| `OverflowTest` takes two pulls, and `SlowNodesTest` waits 30 s more | Sound. Each follows a change of the product exactly |

## The check of d749704a0

A model that wrote none of the product ran [the second recorder](#a-second-recorder-on-order-keys-and-commits-without-the-leaders-disk) on what is new since 1168b817e. It kept every older rule, and added these.

| Promise | Load, and rule |
|---|---|
| Only a job that had its key's turn passes it on | One keyed job in 23 may expire, under the rules for order |
| Large headers come back whole | One job in 601 has 9 to 700 KB of them, through Java, HTTP or SQS |
| A released or lost job keeps its place | Under half of the later jobs pass it, where over 2,000 wait |
| A type's jobs start roughly in order | Under a twentieth of a deep backlog's starts go to jobs under 3 s old |
| A record is saved with its job's end | It is never missing, stale, changed, another job's or kept too long, also with IDs reused and after all nodes are killed |
| A result is that of the completion which finished the job | Each run sends its own, of up to 64 KB |
| A look-up waits until its job ends or its time is over | It neither ends sooner nor misses the end |

Nodes were killed, paused, cut off, wiped, given old disks, added, and killed with their writes blocked. The machine's load was 30 to 120 on 32 cores, so no time is judged.

| Commit | Load | Nodes at the start, copies | Seed | Saved | Faults | Most MB spilled on a node |
|---|---|---|---|---|---|---|
| 4f5bd4a1d | Order, with bursts of 8 MB | 3, 3 | 8301 | 183,605 | 7 | 485 |
| 4f5bd4a1d | Order, and one queue at 3,000 jobs/s | 5, 3 | 8302 | 571,435 | 6 | 171 |
| 4f5bd4a1d | General | 3, 3 | 8303 | 66,266 | 9 | 33 |
| 4f5bd4a1d | Order over TLS, with bursts of 16 MB | 3, 3 | 8304 | 205,797 | 13 | 433 |
| 6a4eb5c88 | Order | 5, 5 | 8305 | 109,961 | 4 | 352 |
| 6a4eb5c88 | General | 5, 3 | 8306 | 54,200 | 5 | 10 |
| A draft of 1fc0e0c2f | Order and results | 3, 3 | 8307 | 97,328 | 3 | 208 |
| The same | Likewise, over TLS | 3, 3 | 8308 | 102,050 | 4 | 188 |
| The same | Order and results | 5, 3 | 8309 | 67,607 | 3 | 0 |
| The same | Order and results | 3, 3 | 8310 | 62,092 | 6 | 0 |
| 639212a19 | Likewise, with the threads of 12 cores | 3, 3 | 8311 | 73,875 | 8 | 20 |
| 639212a19 | Likewise | 3, 3 | 8312 | 105,926 | 14 | 194 |
| d749704a0 | Likewise | 5, 3 | 8313 | 81,361 | 7 | 136 |

No job was lost, damaged, made twice or leased after its confirmed end. Over 360,000 ordered jobs kept their order, and over 340,000 look-ups told the truth. Records that were corrupted on purpose set off each of the 17 rules that we tried.

For the ballast that is only reserved, `scripts/full-disk` ran once at 6a4eb5c88, with another program filling the disks. It saved 2,895,178 jobs, gave no wrong answer, and resumed unaided.

### What it found

| Fault | Outcome |
|---|---|
| New jobs took 36 to 66% of the starts of a polled type whose backlog was a minute deep. It needed no fault, and 1168b817e did it too | [Partly fixed](bugs/new-jobs-pass-backlog.md) in 9c7f35b17. With no fault they now take none of 1,891 starts. With one every 11 s they took 212 of 1,080, so the rule still failed at seed 8313. For some seconds after all nodes were killed they took nearly all. [6910e3352](bugs/new-jobs-pass-backlog.md#across-shards-and-after-a-failover) followed |
| Nine HTTP look-ups stopped waiting early, just after a node's pause. What they showed was true | Fixed in 639212a19. None of 12,113 later waits did so |
| A produce token could commit cluster maps without end: 100 repeated or conflicting marks of use made 100 | Fixed in ba0f49bab. They now make none. Such a token could not lift a pause, mark another's queue or pass 5,000 marks |

We first blamed the passing on retries and delays, as only those queues showed it in one run. In the next, a plain queue showed it too.

| Other alarm | Verdict |
|---|---|
| 434 returned jobs seemed to lose their places | The rule counted older jobs too, which a job that had passed the backlog rightly waits for. That led us to the first fault. It now counts only later ones |
| One more did under that rule | Only other shards' jobs passed it, in the last drain |
| 10,478 records were missing | The recorder had asked for keyed jobs by their short IDs. Those look-ups are left out |
| Three jobs ran twice at once, and two leases were `stale` | Their starved dispatcher had lost touch with every shard, and the leases were under 1.5 s old. The manual allows that |
| Two SQS messages first came with a receive count of 2 | A real fault, [since fixed](bugs/graceful-stop-charges-polled-jobs.md) |
| Late offers, keys that were idle for up to two minutes, and a cluster that was not seen whole for 60 s | Put down to the lack of CPU, and not traced. Every queue drained |

Not covered: data that was written but not synced, upgrades, backups, records that are dropped for room, XFS, and faults above about 4,000 jobs/s other than the kills of `full-disk`.
The bursts and the brisk queue were meant to stop nodes' reads and to make workers group their reports, but we counted neither.

### The checks that changed since 1168b817e

| Change | Verdict |
|---|---|
| `available` excused any enqueue that a frozen node refused | Looser than the manual, which allows that only for `run_again`. Narrowed in 887bf3222, with a case that must fail. It does not know which node was asked |
| `SlowNodesTest` got a graver harm in one case | That follows the manual, but dropped a case. The old numbers are back as a test of their own, with the longer time that the manual now gives |
| Two planted bugs no longer applied | Mended in 9ce89ad9f and 535e90147 |
| `chaos` sends tenants and priorities at any format | `scripts/rolling-upgrade` [fails on their proper refusal](taking-over.md#what-is-left), so it checked no upgrade |
| `BlockedSendersTest` went with its class | `NodePaceTest` has its three kinds of sender. Callers that wait 8 ms may now get a beat of 2.1 ms, where the bound was 2 |
| A script's wait for the clocks ends when its time is up | As strict. No step of the ending needs that wait |
| The model has results and waits | The seeds that once failed keep their scripts |
| `IsolationTest`, `BlindSpotsTest`, `PastCapacityTest`, `FormatFourSlotTest`, `MissingShardsTest` | Stricter |

No guarantee was weakened. The manual does give less in three places: a mildly slow node is relieved after 30 s instead of 4, `GetQueueUrl` refuses a queue that was never used, and a completion's slack counts from its end instead of its delivery.

### A second review of changed checks

| Change | Verdict |
|---|---|
| A beat of 2.1 ms for callers that wait 8 ms | The rule changed: the beat is a share of the round trip, where it was a fixed 1 ms. The new case is exact, but its callers do not speed up as the beat falls. A case in which they do holds the old bound of 2 ms, and passes |
| `chaos` lets an HTTP lease lack `priority` below format 5 | Sound. 18101d19 has no such field, and no job is sent with one until the field is required. On a cluster of format 5 that is from the start |
| `scripts/rolling-upgrade` waived `order` | Not since 68a5f14ba. It waives what it did in 18101d19 |
| `RelayRig.enqueue` compared only the status | Looser. It compares the whole result again, and wants a sequence just if the job has an order key |
| `IsolationTest`'s expected failures run 12 seeds, not 3 | Stricter: a fix must pass the same three and nine more |
| `aConnectionThatKeepsMoving…` passed with moving disabled | It now wants 100 changes of thread, and fails with moving disabled |
| `MovedHangTest` gives a lone poller's new job 1.1 s, not 1 (6910e3352) | Sound. The poller must still be served within 1 s, and the new job now has its turn behind 100 older ones |
| `IsolationTest` excuses one condition of `large-payloads-tight` at seed 1 (6910e3352) | Looser, for an older bug that the three seeds had missed by luck: of seeds 1 to 60, five fail before that commit and four after. That bug is [fixed](bugs/recovery-passes-for-overload.md), and the excuse is gone |

## Rules that need calm see nothing on a busy machine

The first rule for long leases needed two calm seconds after a grant, and counted any starved process as a fault. On a busy machine it had no case, and
passed the planted bug `long-lease-not-kept` twice.

| Tried | Result with the bug planted, on one core |
|---|---|
| Look the job up while it runs. `leased` proves that the lease is recorded, so it must last until the end that the look-up gives | 201 cases, none broken |
| The same, but the lease must also last as long as was granted | 6 of 110 broken, and 104 untrue look-ups |

The first try trusted the system for the limit that it was checked against. The history showed leases that were recorded with an end already past.
The report now also lists each check that had no case.

## `stale`, then `ok`

Partitions hold bytes and close nothing, so no worker was ever unable to dial its dispatcher. The fault `refuse` closes the listener for under a second, and
some workers extend in their first second and go on whatever they are told. Without the fix, 22 of 26 cases broke `stale-is-final`.

## Reruns in a relay failover

Clients cannot see relays, but a lease's token names its dispatcher. A rerun is excused only if the fault hit that node. Java workers see no token, so
eight queues have pollers only.

## A deposed leader that nobody asks

Two runs missed the planted `duplicate-from-deposed-leader`. Busy clients leave a leader as soon as it falters, and its memory is wrong only after a
successor has finished a job. The fault `deposed` adds a client that makes no call during the election. Others cancel its jobs while the old leader is
stopped, and it repeats their IDs as that node wakes, cut off from its peers. With the bug, `dedup` failed for 26 and 13 IDs (seeds 1 and 2, three
faults each, b2360f3). Without it, seed 1 passed with 21,777 cases.

## A busy log

The check's own load is a few MB/s, at which no replica trails, so `bench` now runs beside it. Getting the rate right took several tries, at a328a65 and c593f4b.

| Nodes | Beside the check | Written a payload byte | Verdict |
|---|---|---|---|
| Three machines of 2 cores | 48 MB/s | Overloaded | Failed `bounds`, and `refusal` at a full quota. Nothing was lost |
| Three of 4 cores | 48 MB/s | About 2.4; 2.2 with `bench` alone | Passed. `bench` failed, having shed 4,142 sends for lack of heap |
| One machine of 8 cores | 48 MB/s | Overloaded | Failed `bounds`. `bench` shed 6,635 sends |
| The same | 19 MB/s | 2.8 | Failed `bounds` |
| The same | 29 MB/s, in jobs four times as large | 2.5 | Passed, but `bench` saw two nodes over their quota |

Bytes are the disk's own count. A process's `write_bytes` showed bursts of 1 GB/s at 16 MB/s of jobs, and was no use.

The `bounds` failures were one bug. For its first moments a restarted node counted sparse spill files at their full length. With 247 MiB on disk and a quota of 500,
it reported 1,027 MiB and refused three enqueues. We first took it for double counting in the statistics, and a first try to provoke it polled too late to see it. After 6909690 the same steps refuse nothing.

Two changes were made to `bench`'s command after it had failed. It got more heap, so that it offers every send. On separate machines it got the 100 ms
for clocks that `chaos` has: with none it found 4 and 144 early starts, and in the first of those clusters a node's clock was about 20 ms ahead.

## Wrong guesses

- **Limits.** The first rule flagged 11 cases two seconds after a fault, while a queue moved back to its first dispatcher. The manual allows each
  dispatcher the whole limit then, so the rule multiplies it by the dispatchers that tokens show. It does not where the same ones deliver
  in every second, or a wide queue could never fail it. A dispatcher that serves only Java workers stays unseen,
  so the rule may still raise a false alarm there.
- **A full disk.** With 218 MB left and a 6 GB quota, the nodes refused at once, so nothing was drained. With 340 MB and a 1.2 GB quota, the flood was too slow to
  fill them. The run now leaves about 180 MB, and fails unless it is refused.
- **Memory.** Counting only anonymous memory passed for as long as the collector kept the heap in shared memory. The check now counts both.
  With the heap in view, nodes started without the launcher's limit on malloc arenas passed their 1 GB by a tenth. With the limit, one run stayed within it.
- **Stalls at 45,000 jobs/s.** Enqueues stalled for 300 to 600 ms every few seconds with no fault. On the nodes, probes of sleep, sync and a round trip never took
  100 ms, but the generator's machine had 3,239 TCP timeouts in twelve minutes. On one machine the worst calm enqueue was 51 ms. The stalls were still
  useful: after them healthy types waited up to 11 s.
  With the scheduler's fix, twenty minutes at 11a27c3 had none over 745 ms once the load was steady. That run also had fewer, larger workers, so it does not isolate the fix.

## What the checks' allowances hide

The simulator gained five allowances after seeds had failed. At fc8a93a we ran seeds 3,000,000 to 3,023,999, and ran each that used one again without it.

| Allowance | Seeds that used it | Failed without it | Finding |
|---|---|---|---|
| Late offers, once shards outgrow dispatch memory | 53 | 0 | It counts all three queues as busy, and lasts for the rest of the run |
| The last-byte fault skips nearly full disks | 182, of 2,410 with that fault | 1 | It also skips disks that still have their ballast, in 81 seeds. Seed 401084 at 2859ccc is such a case, and does not drain without the skip |
| A wiped disk is no longer full | 607 | 0 | |
| The audit waits 3 s after disks are freed | 2,410 | 0 | Without it, seed 607248 at 2859ccc calls a job lost that is still running |
| A stuck split gets larger disks | 0 | | Seed 604923 at 2859ccc also recovers if its 121 dead letters are deleted instead. The allowance does not ask whether there are any |

After the last-byte fault the simulator excuses refusals for good, so there it checks the drain but not that enqueue resumes.

## The promises of 0.2.0

The load gained a type for each new promise, and the schedule three faults. Three choices kept the older rules as strict as they were.

- An ID that several queues use is recorded with its queue in front, so the search for a linear order needed no change.
- A job with `run_again` keeps its key and changes its payload, which breaks `intact` and `dedup` by design. Its sends go to rules of their own. One sender edits each ID in turn, and stops at
  an unknown result, so the newest payload is always known.
- A node that carries a client's connection on greets as a client, so cutting by greeting would have cut the detour too. The proxy asks Linux whether the caller is its own process.

Each new rule has a pair of histories in `VerdictTest`. Six planted bugs were also built into real nodes at 8b588d0c, the first five in one build:

| Bug | Caught by | Broken cases |
|---|---|---|
| `tick-not-noted` | `one-job-a-tick` | 1,157 of 2,617 |
| `id-shared-by-queues` | `dedup`, `nothing-lost` | 153 and 283 |
| `outdated-run-finishes-job` | `run-again` | 126 of 2,844 |
| `expired-job-starts` | `expiry` | 4 of 3,683 |
| `inherited-leases-not-counted` | `limits-hold` | 1 of 1,667 |
| `lost-majority-carries-on` | `old-disk`, at the second try | 16,178 of 16,985 |

The last was missed at first. The outage was watched for 8 s from the launch of the nodes, and on a busy machine they took 9 s to listen. `old-majority` had the same hole. Both now wait for `/healthz` first.
The bug in expiry shows as rarely as the real fault below, so a clean run says little there.

### Rules that were wrong

Each raised a false alarm. It was changed only after the history had been read, and has a pair of histories that still fails.

| Rule | What the history showed | Now |
|---|---|---|
| Every expired lease costs one attempt | 3 polled jobs expired uncharged. In the two that we read, another job of the batch was unreported, which the manual now exempts | It must cost one if the rest of its batch was reported, and none if several were never reported. In between, either passes |
| The same, judged at that lease's own end | 2 jobs were extended and then expired uncharged. In the one that we read, another of the batch had expired before | The batch is judged when its first lease ends |
| A job dies past its last attempt only if SQS was seen to receive it | Its third attempt was lost unseen with a killed node, and it died at the fourth | The same test as for a delivery past the last attempt |
| No failure is confirmed once the job has been leased again | 7 cases. In the one that we read, a failover granted one attempt twice, and the shard honoured only the earlier lease, which had time left | That is allowed within one attempt and a fault, unless both failures are confirmed |
| Runs happen in the order in which they arrive | A paused gateway handed over attempt 1 after attempt 3 | That pair is judged the other way round |

`attempts` has a blind spot as a result. A lease that expires beside one that is still being extended costs nothing, though the poller is plainly alive.

### Faults in the product

| Found at | Rule | What happened | Since |
|---|---|---|---|
| 86923b6a | `refusal`, 5 cases in two runs | `refusing` was false while a quarter or more of the enqueues were refused, as it sampled a state that flickers while jobs drain | Mended in e60f898a. Not seen in the later runs that filled the quota |
| b09bb417 | `expiry`, 4 of 34,711 | Jobs went to a poll that began 380 and 680 ms after their deadline, just after a queue had moved. The likely cause, which the history cannot prove, is that the release of a recorded lease restarted the clock | That is mended in d0007a80. Not seen again, but most runs before the mend did not see it either |
| a09dd81a | `nothing-early`, 154 cases, and `true-answers`, 70, on one cluster of three | A node restarted under load with its clock an hour ahead. It took cluster time by a cold JVM's round trip, 120 ms wrong, and kept that | Mended in ad81adb0. In twelve such restarts at 603d9093 no delay was over 37 ms short |

The check had a fault of its own on separate machines. A power cut in the middle of an HTTP reply hung one poller, since the JDK's timeout ends with the head. We closed that socket by hand, and the run was then judged as usual.

### Accepting a loss

`chaos` does not use `accept-risk`, as jobs may then rightly vanish. It was tried once by a script, at 8b588d0c. Three nodes saved 16,000 jobs, and two of them 16,000 more. Those two came back empty, and the cluster
saved nothing until the risk was accepted. It then saved 2,200 jobs, 200 under lost IDs. One old disk was put back, and its node killed once after it had set its files aside. All 33,980 expected jobs ran once with the newest payload, and the 20 cancelled ones did not.
With all three disks empty there is no cluster left, and `accept-risk` says that none was founded.

### Runs

Every run had a fresh seed, and none was repeated. "Shared" is a 32-core machine with a load of 20 to 130, where few moments are calm. "All" is every fault, 18 in the first run and 21 after it.
Separate machines are three nodes and a client of 4 cores each, judged with 100 ms for clocks. Three such clusters met the same faults side by side, at 750, 1,500 and 750 sends a second, the last beside `busy.json --scale 0.4`.

| Commit | Where | Seed and options | Faults | Sends | Verdict |
|---|---|---|---|---|---|
| e4abbfd9 | Shared | 259217, `--rate 500`, the old rules | All | 146,560 | **Failed** `attempts` (the rule) |
| 86923b6a | Shared | 254995, `--rate 500` | 5 | 106,661 | **Failed** `refusal`, and `attempts` (the rule) |
| 86923b6a | Shared | 556087, `--rate 500` | All | 230,656 | **Failed** `refusal` |
| 8b588d0c | Shared | 699772, `--rate 300 --nodes 5` | All | 169,306 | Passed |
| b09bb417 | Shared | 385413, `--rate 800` | All | 463,481 | **Failed** `expiry` |
| a09dd81a | 8 cores | 936709 | All | 444,923 | Passed |
| a09dd81a | 8 cores | 534757, `--rate 500 --nodes 5` | All | 237,350 | Passed |
| a09dd81a | 8 cores, overloaded | 247483, `--rate 1200` | 20 | 451,569 | Passed |
| a09dd81a | Separate | 512009, 423448, 701393 | 14 each, and a wrong clock | 965,280 | One passed. Two **failed** `attempts` (the rule), and one of those the rules about time. `bench` passed with 473,091 jobs |
| d0007a80 | Shared | 768460, `--rate 500` | All | 185,538 | Passed |
| d0007a80 | 8 cores | 725869, 868387 and 381287, at 300, 200 and 700 | All, 12 and 24 | 417,481 | Passed |
| d0007a80 | Separate | 426408, 154507, 345333 | 38 each in four minutes, 18 of them power cuts | 884,177 | No rule broken. With no calm, `no-rerun` and `pause-holds` had no case. `bench` broke no rule in 472,684 jobs, but its lag made it **void** |
| 603d9093 | Separate | 108867, 39524, 777047 | 4 restarts each, with one clock an hour off | 417,268 | The same, without `bench` |
| 48807363 | Shared | 84013; 795880, `--rate 300 --nodes 5` | All | 558,630 | Passed |
| 48807363 | 8 cores | 38661, 818491 and 452950, at 300, 600 and 150 | All | 452,801 | Passed |
| 48807363 | Separate | 274523, 76164, 152694 | 14 each, and a wrong clock | 965,447 | Two passed. One **failed** `true-answers`, as below. `bench` broke no rule in 473,114 jobs, but its lag made it **void** |
| ff46fb70 | Shared, quiet | 67161, `--rate 400` | 9 | 41,225 | Passed |

In the failed run at 48807363, 41 look-ups showed a lease up to 105 ms short. All three dispatchers were about 90 ms short from the first second, before any fault. Measured afterwards, that cluster's clocks were
53, 96 and 119 ms behind its client's, so the machines had drifted past the 100 ms that the run allowed. We did not judge it again with a wider allowance. Measure the clocks before such a run.

## A second review of the checks

Several checks had been loosened after they failed, five of them in `chaos` by its own author. Someone who wrote neither the code nor those checks judged each against the design and the manual, at 607fc568.

| Rule of `chaos` | Was the old rule wrong? | What the new one let through, and no longer does |
|---|---|---|
| A lease that expires beside others of its batch may be free | Yes. Only a job's own failure is charged | Nothing |
| The batch is judged when its first lease ends | Yes | A short lease that was reported in time set that moment, and so spared a long one that later expired alone. Leases are now compared in pairs |
| A job may pass its last attempt in a fault | Yes. A fault can hide an SQS receive | Any stall since the enqueue would do. The fault must now fall between the last two attempts |
| The earlier of two leases of one attempt may prevail | Yes. It is not late while it has time left | It could prevail after its end too |
| An overtaken reply is judged in reverse | Yes | The next run was then compared with the wrong lease, and no fault was needed |

`ChaosCommandTest` waived six rules. Four of them need no calm, or could be given a case, and are owed again. It still waives the four rules that have cases only while calm, since a busy machine never is.
A waived rule is judged on any case that it has.

| Elsewhere | Finding | Since |
|---|---|---|
| Simulator, `ATTEMPTS_EXACT` | It took the dispatcher's word for whether a loss was shared, so it could not fail | Derived from the history |
| Simulator, `DRAINS_ON_A_FULL_DISK` | It excused any node that was down, and limited jobs of healthy shards, which promise 2 does not | Both excuses are gone |
| Simulator, `NO_NEEDLESS_RERUN` | Right to excuse a delivery that never starts, but one loss of a dispatcher switched the guard off for good | Tightened |
| Simulator, a wrong clock | It allowed 500 ms, where the manual says 250 | 250 ms |
| Simulator, larger dispatchers with 16 queues | Sound. They are still far below the least that a server takes | Kept |
| `LimitFailoverTest` | Its 3 s were already back at 1 s. But it had lost wide queues, one-way partitions and the issuer's return | Restored |
| `IsolationTest` | Three seeds of five, smoke's limit, shorter pauses and the dropped brownout all hid misses | Restored, but one limit of `brownout` at 0.02 is a known miss and is reported as skipped |
| `SharingTest`, `EnqueueTurnsTest`, `PastCapacityTest`, `UnreachableNodeTest` | The first bounds were right | Restored |

One rule was loosened again, because the product changed. Unnamed pollers are now grouped by address, and Java leases by process, so a lease that expires beside a long job there may be free. In return it must be free if that job is lost too.

### Telling drift from a short lease

The failed run above compared a time from the cluster with the client's clock. A wider tolerance would have hidden short leases as well. But every job has its time of enqueue, which the cluster read between the start of the send and its reply.
The check now takes the tightest of each 200 such readings, and shifts cluster times by no more than they prove, which on one machine is nothing. The tolerance is unchanged, and now covers only the differences among nodes.
The same readings make a rule of their own, `one-clock`. With 40 ms planted in one node, the check measured 37.

### Promises that had no rule

Listing the promises afresh gave five new rules, `prompt`, `one-clock`, `crash-isolation`, `listing` and `sqs-redrive`, and three faults, `rejoin`, `reset` and `drain`. `limits-hold` had allowed half as much again as a rate, and now allows what the manual does.
Each has pairs of histories in `VerdictTest`. These bugs were also planted in real nodes, all in one build of 88225cbf:

| Bug | Caught by | Broken cases, seed 95247 |
|---|---|---|
| A tenth of the probe jobs are held for 1.1 s | `prompt` | 14 of 190 |
| One node's cluster time is 40 ms ahead | `one-clock`, and the rules about time | 10 of 24 |
| A page of waiting jobs skips one | `listing` | 10 of 1,048 |
| A message is moved one receive late | `sqs-redrive` | 1,067 of 2,629 |
| A named worker's polls are not counted together | `crash-isolation`, in a fourth run on a quiet machine. Three on a busy one had no case, and said so | 5 of 6 |

Two things in the new checks were wrong at first.

- After `stale` the load sent another outcome, and one was confirmed. It was the same failure again, whose unanswered first try had ended the lease, and the guarantees allow that. The load now sends a different outcome, and the rule is as it was.
- `prompt` excused a job while older ones still waited. It passed two runs at 98022a54 in which whole queues stood still for 4 to 8 s, and only the table of times showed it. A backlog now counts only while it is being delivered, and those runs fail in 14 and 60 cases.

We first blamed that standstill on the failovers and then on a recent change to them, and bisecting on a busy machine told nothing. The history did: a stall ended at the moment that a crash suspect of *another* queue started in the same client.
Jobs that were merely late had become suspects, and emptying a worker for one stopped every subscription of its connection. Since bb257fd4 that happens only for a type that has no pollers.

### Runs on the shared machine

Its load was 35 to 115, so these were short and had few calm moments.

| Commit | Seeds | Faults | Sends | Verdict |
|---|---|---|---|---|
| 8be124de | 523985 | 5 | 61,111 | **Failed**, starved on seven shared cores: `available`, `detour`, the second outcome above, and 29 jobs whose completion the load gave up on after 90 s. It now keeps trying |
| 6f0b6828, 88225cbf | 60455, 963622, 182871, 883441 | 15 | 94,202 | Passed |
| 98022a54 | 475237, 851258 | 10 | 50,499 | **Failed** `prompt`, as above |
| 22fcefc8, f243e55d, a8596628 | 67464, 528310, 577640 | 9 | 27,483 | No rule broken. One had no calm |
| 77e2fefb | 589698 | 2 | 61,925 | **Failed**, starved, with nodes taking a minute to start: `available`, and `refusal` as below. Nothing was lost |
| d9840177 | 834557, 569135, 254091 | 6 | 30,420 | No rule broken. Two had no case of `crash-isolation` |

A run of 607fc568 and three for the bisection were starved too. The first was stopped by hand, and of the others we read only the times.

## The closing check

Every run had a fresh seed, and none was repeated or judged again. Separate machines are nodes of 4 cores and a client of 8, judged with 100 ms for clocks. Five such clusters met the same 16 faults side by side in 400 s:
six power cuts, two of them to every node and two just after a kill, four partitions, a pause, a wipe, an old disk, a graceful restart, lost packets and a slow disk. One clock was an hour ahead for the last third.
The runs on one machine had 8 cores and all 24 faults.

### At 28d546dd

No job was lost, damaged or made twice. All 20 runs of the 19 cases passed, and [13 of 100,000 seeds failed](simulator.md#seeds-run).

| Where | Seed and options | Sends | Verdict |
|---|---|---|---|
| Separate | 137813 and 95494, `--rate 750` | 641,539 | Both passed |
| Separate | 26507, `--rate 500`, five nodes | 214,170 | Passed |
| Separate | 778224, `--rate 750`, beside `busy.json --scale 0.4` | 322,743 | **Failed** `prompt`, in 360 of 24,118 cases. `bench` passed with 473,054 jobs |
| Separate | 325598, `--rate 1500` | 640,038 | **Failed** `sqs-redrive`, for 96 messages. Its drain took 20 minutes |
| One machine | 275093, 310577 and 580710, at 150, 300 and 1,000; 85357, at 300 on five nodes | 807,128 | All passed |
| One machine, starved | 575277, `--rate 600` | 351,546 | **Failed** `old-disk`, in 2 of 16,629 cases, and had no calm |

- **`prompt`.** All four queues of one Java client got no job for 8 s, until the next fault began. That started 5.5 s after a node was ready again from a power cut, and the other client was served throughout.
  It looks like the worker that is emptied for a suspect, above, but we did not prove that.
- **`old-disk`.** In `lost-majority` the surviving node handed out two jobs 1.03 and 1.14 s into the outage, where the rule allows 1 s. That was 0.47 and 0.57 s after it had stopped leading, and the guarantees give
  a dispatcher that is cut off 600 ms. No emptied node served anything. The rule may be short, and we left it alone.
- **A slow drain, which breaks no rule.** Jobs that are merely late at unnamed pollers become crash suspects, and run one to a poll. The drain took over 100 s at 750 sends a second. At 1,500 it cleared about three jobs a second,
  and 2,305 instant jobs of another type waited behind them beside idle workers.
- **`sqs-redrive`.** With no fault in force, messages that had been handed back did not return for about 72 s, while fresh ones came at once. The load gave up after a minute, and the 96 were still in their queue afterwards.
  We guess that the suspects of another queue had filled the dispatcher's 8 MB.
- Cluster time was from 17 ms behind the client's clock to 26 ms ahead, and differed among nodes by up to 26 ms.

### At 355b9391

This commit mends the causes of twelve of those seeds, and keeps one type's suspects from taking every poll. No job was lost, damaged or made twice, but **promise 5 failed on four of the five clusters**.
They met nine faults in 240 s: four power cuts, one of them to every node just after a kill, two partitions, a pause, a wipe and a slow disk, with one clock an hour ahead for the last 100 s.
All 20 runs of the cases passed, as did the twelve seeds. Seed 73036755 still fails, and so did 4 of 83,750 fresh ones.

| Where | Seed and options | Sends | Verdict |
|---|---|---|---|
| Separate | 862787, `--rate 750` | 192,765 | **Failed** `prompt`: 132 of 15,944 jobs, for up to 3.5 s |
| Separate | 66531, `--rate 750` | 190,180 | **Failed** `prompt`: 191 of 15,498, for up to 12.1 s |
| Separate | 805063, `--rate 750`, beside `busy.json --scale 0.4` | 192,579 | **Failed** `prompt`: 170 of 16,189, for up to 5.0 s. `bench` passed |
| Separate | 704477, `--rate 1500` | 376,915 | **Failed** `prompt`: 174 of 29,963, for up to 5.7 s. Its drain took 9 minutes |
| Separate | 551380, `--rate 500`, five nodes | 126,391 | Passed |
| One machine | 467727, 134381 and 49752, at 150, 300 and 600; 823169, at 300 on five nodes | 602,221 | All passed |
| One machine | 683643, `--rate 1000` | | No verdict. It was still draining when the machines were given up |

We read the first three failures. Each is one standstill, which began 1 to 14 s after a fault had ended. It hit only queues of one Java client, always including the one that has late jobs.
That fits a subscribed worker being emptied for a suspect, but no run proves it. One of five longer runs failed so at 28d546dd, so the last change may have made it more likely.

In seed 73036755 nothing is unfinished, and 239 dead letters lie on the three small disks that hold every shard. The manual lets ticks wait at the quota, and the run deletes dead letters only after it has demanded every tick.
So the check is probably wrong, though we did not show that the ticks come once there is room. It is unchanged, and the seed counts as failed.

## Runs of 0.1.0 and after


The machines are AMD EPYC virtual machines, which vary in speed by up to a factor of two. Their network goes through tunnels and drops packets
under load. A power cut there drops unsynced writes. Each figure is from one run, at commit 504f420 unless another is named. Misses are in bold.

These runs are of a8bcca3. No verdict found a job lost, damaged or made twice. The first five were starved of CPU, with 1,112 to 2,950 stalls each,
so they had few cases for the rules that need calm. The separate machines had 137,694 for `no-rerun`.

| Run | Cores | Faults | Sends | Verdict |
|---|---|---|---|---|
| `chaos --seed 1` | 8 | 18 | 343,062 | Passed |
| `--seed 2 --nodes 5 --rate 300` | 4 | 18 | 105,628 | Passed |
| `--seed 3 --rate 300`, beside `busy-large.json`. 2.5 bytes written a payload byte | 8 | 22 | 107,850 | Passed. `bench` broke no rule in 87,766 jobs, but its lag made it **void** |
| The same beside `busy.json`, which overloads the machine | 8 | 34 | 209,864 | **Failed** `refusal` and `limits-hold`. `bench` completed all 1,102,767 saved jobs, was refused 81,423 and was void |
| The same at `--scale 0.4`, which overloads this one | 4 | 17 | 155,820 | **Failed** `refusal` and `available`. The cluster ended before `bench` had a verdict |
| `--servers --rate 300`, 18 nodes, kills and pauses | 8 | 6 | 36,539 | Passed |
| `--servers --rate 1400`, separate machines | 4 each | 4 | 185,125 | Passed, once given the time of the clock's jump |
| `--servers --rate 750` there, beside `busy.json`. 2.5 bytes written a payload byte | 4 each | 15 | 314,035 | Passed, as did `bench` with 1,182,852 jobs |
| `rolling-upgrade` from c0f6605, at `--scale 0.3` | 4 | 3 | 46,167 | Passed. `bench` broke no rule in 659,228 jobs, but was **void**, and enqueues took up to **10 s** |
| The same again, on a larger machine | 8 | 3 | 45,874 | Passed, as did `bench` with 660,206 jobs. The worst enqueue took 469 ms |
| `full-disk ... program failing` | 8 | | 5,620,250 saved | Passed |
| `crowded.json` | 4 | | 90,105 | Passed |
| `damage-one-copy` | | | | Passed |

In both failed runs `bench` filled the 500 MB quota with jobs that `chaos` does not count. At every refusal two nodes held 410 MB or more.
`available` met enqueues that ended `unknown` at the quota. `limits-hold` saw four jobs at once under a limit of three, as a queue moved back after a restart.
That [is allowed](../docs/internals/scheduling.md) if two dispatchers had started them, which the history does not show.

Runs of 70 s with `--seed 1` on 8 cores also passed, at 04a3217 with the start-up rehearsal added. These nodes are too small to rehearse.

| Fault | Worst enqueue, ms | Worst first run, ms |
|---|---|---|
| `cut-off`, three times | 604 | 1,330 |
| `restart` | **209**, 52, 31 | **242, 120**, 41 |
| `refuse`, seven times | 1,311 | 1,326 |
| The first second of readiness after `old-majority`, at `--rate 1400` | 1,507, 2,155, 2,473 | |

### Separate machines

At a8bcca3, with 48 MB/s of `busy.json` beside the load, so that spare replicas trail:

| Fault | Worst enqueue | Worst first run |
|---|---|---|
| None | **7.2 s** | **7.2 s** |
| Power cut to one node, twice | 542 ms | 1,110 ms |
| One node killed, or paused | 725 ms | 1,162 ms |
| One node cut off, isolated, or unable to send | 623 ms | 1,213 ms |
| One node wiped, or on an old disk | 709 ms | 1,278 ms |
| A node joins; another is removed | 563 ms | 1,095 ms |
| Power cut to all for 2 s, twice | 14.4 s | 14.5 s |
| The same, and one returns wiped | 16.2 s | 22.7 s |
| `old-majority` | 15.3 s | 15.3 s |

The first row's misses came in the 14 s after the wiped node's return from that power cut, when every node already said that it was ready.
A ready node has caught up, but its JVM is cold, and clients send it all that they held back during the outage.

Without `busy.json`, at `--rate 1400`:

| Fault | Worst enqueue | Worst first run |
|---|---|---|
| None | 156 ms | 168 ms |
| Power cut to one node | 438 ms | 1,132 ms |
| Graceful restart | 36 ms | 37 ms |
| One clock 5 s ahead, then back | 97 ms | 101 ms |
| One disk filled to the last byte by another program. Nothing was refused | 38 ms | 42 ms |
| Every disk filled by jobs, and a node killed meanwhile. At 504f420, on 2 cores each | 2.2 s | 2.3 s |

### At 45,000 jobs a second

    ./tidewater bench chaos/failover.json --servers a:7400,b:7400,c:7400

Three 8-core nodes and a 4-core generator. Payloads are 128 to 384 bytes, and a third of the jobs pass through a standing backlog of 570,000.
Each node is hit in turn, for 3 to 10 s. A node that is cut off loses every packet that it sends. The figures are the worst of every job in the 20 s
around a fault, so they include the node's return. First runs are those of the types with no backlog.

| Run | Commit | Differs in | Verdict of `bench` | Jobs | Ran twice |
|---|---|---|---|---|---|
| A | 04a3217, with the start-up rehearsal | | **Failed**, for the restarts | 14.1 million | 1,553 |
| B | 388b255 | Three of the machines were others, and slower | **Void**: the generator's p99 lag was 8 ms | 14.1 million | 3 |
| C | 388b255 | B's machines, at `--scale 0.33` with payloads of 2 to 3 KB, so that the third replica trails | **Failed**, for the restarts | 4.7 million | 72 |

| Fault | Target, ms | Run | Worst enqueue, ms | Worst first run, ms |
|---|---|---|---|---|
| None | | A, B, C | 65, 172, 154 | 97, 237, 162 |
| Killed | 1,000 and 1,500 | A | 309, 237, 276 | 714, 464, 474 |
| | | B | 357, 373, 279 | 744, 543, 499 |
| | | C | 380, 266, 290 | 444, 302, 525 |
| Paused | 1,000 and 1,500 | A | 526, 764, 474 | 1,132, 1,177, 1,121 |
| | | B | 570, 650, 664 | 1,263, 1,155, 1,118 |
| | | C | 698, 482, 578 | 718, 515, 1,452 |
| Cut off | 1,000 and 1,500 | A | 481, 625, 550 | 1,108, 1,136, 1,123 |
| | | B | 477 | 1,120 |
| A leader's disk at 20 operations a second | It hands over, as both did | A, B | 718, 802 | 828, 1,204 |
| Graceful restart | 100 | A | 93, 82, 71 | **127, 141, 108** |
| | | B | **181, 159, 193** | **360, 377, 276** |
| | | C | **130, 129, 133** | **151, 175, 233** |

No call failed and nothing was lost. A restart's worst moment is when the node leads again, and in A it made 85 jobs miss the target in all.
Four other runs, with 18 graceful restarts and no other fault, ran no job twice. When the load triples, before these windows, the queue gains two
dispatchers while slow jobs hold most slots. Healthy jobs then waited up to **2.6 s** in A and **3.4 s** in B.

### Twenty minutes with no fault

    ./tidewater bench chaos/no-fault.json --servers a:7400,b:7400,c:7400

The same load gains long, delayed and poison jobs. All three nodes shared one 8-core machine. `bench` **failed** both runs.

| | aaae5a7, with the generator on that machine | 3085932, with it on another |
|---|---|---|
| Elections, by the logs | None | **One**, at the first spill |
| Of 54.7 million jobs, lost or run twice | None | None |
| Started early, with 5 ms allowed for clocks | None | **87** |
| Worst enqueue and healthy wait as the load triples | 179 ms, **2.4 s** | 139 ms, 670 ms |
| The same at the first spill, 20 s in | 990 ms, **2.4 s** | **2.1 s, 7.7 s** |
| 990,000 jobs due in one instant ran within | 13 s | 24 s |
| Healthy wait meanwhile, worst and p99 | 993 ms, **540 ms** | **3.1 s, 1.4 s** |
| Worst healthy wait at any other time | Under 300 ms | 292 ms |
| Worst wait of a job that runs for 15 minutes | 667 ms | 4.0 s |
| Peak dispatch memory and disk, of all three | 192 MB, 5.4 GB | 239 MB, 5.1 GB |

The early jobs that the report names were due at a time of day, which the nodes judge by their own clock. Such machines' clocks differ by up to tens of
milliseconds, which would explain them, but the difference was not measured. The stall at the first spill has not been traced. With a machine for each node, no enqueue of that period took over 303 ms.

### Out of room

    sudo scripts/full-disk /var/tmp/full 7400 quota|jobs|program [failing]

Three nodes, each on an ext4 image of its own, and the generator share an 8-core machine. It offers 45,000 jobs/s of 256 bytes throughout, and one send in a hundred repeats a waiting ID.
No worker runs until enqueues are refused, one node has been killed and restarted, and then all three. One run each, at commit ff40383. No job was lost, no refused job ran, and every repeat was a `duplicate`.

| Filled by | A quota of 1 GiB | Jobs, on 1.2 GiB | Another program, which goes on taking what is freed |
|---|---|---|---|
| Jobs waiting | 1,321,231 | 967,941 | 2,392,587 |
| Refused in 20 s with only one disk full | | | None; the slowest enqueue took 80 ms |
| Slowest answer in the first 8 s of refusals | 76 ms | 33 ms | 58 ms |
| The same while one node restarts | 166 ms | **2.6 s** | **2.8 s** |
| From killing all until repeats are answered | 3.9 s | 3.5 s | 3.2 s |
| Until enqueue resumes | 0.6 s after workers start | 1.1 s after workers start | 0.2 s after it lets go. The backlog had drained in 23 s |
| Slowest answer in the 20 s after that | **1.8 s** | **1.6 s** | 254 ms |
| Spill files at the end, with 170 to 330 jobs each delayed, dead and leased | 193 kB | 165 kB | 1,560 kB |

A shard waits up to 3 s for a silent replica that might have room before it refuses. In the last column one replica was also full and behind, so the restart left no majority.
Early in a drain, enqueues wait while files are rewritten.

With `failing`, every job first fails with an error of 2,000 characters. In the first two columns they had all failed after 29 and 25 s, a disk held at most 961 and 987 MB, and all then drained.
In the third, with the code of a little earlier, [calls stopped](../docs/reference/guarantees.md#out-of-room) until the program let go, and all then drained.

### Planted bugs

Bugs from `simulator/mutants`, planted without reading them:

| Bug | Caught by |
|---|---|
| `long-lease-not-kept` | `leases-survive`, `true-answers` |
| `outcome-forgotten-in-failover` | `no-rerun`, in twelve faults at 2,000 sends a second. Four faults at 500 missed it |
| `damage-served` | `intact` |
| `reply-before-fsync` | `nothing-lost`, with power cut to every node |
| `reply-before-majority`, `vote-from-old-disk`, `resend-not-recognised`, `compaction-drops-live-job` | The check as of 0.1.0 |
| `duplicate-from-deposed-leader` | `dedup`, for 26 and 13 IDs in two runs of `--faults deposed --duration 25s` at b2360f3 |

The others were not tried.

## A cut-off that held enqueues for 5.2 s

At ff46fb70, seed 67161, 38% of the Java enqueues waited out a whole `cut-off`, on every shard alike. `refuse` had come just before, and we guessed that a client still went through the lost node to reach the others.
`DetourTest` builds that state, and in it not one enqueue was answered in 8 s. Only a broken connection ended a detour, and a silent one did not. The client asked witnesses about the node at the far end, but those were behind the same detour.
A client that suspects a node behind a detour now tries the direct way at once, and the slowest enqueue takes under a second. The run's history does not show connections, so that this was its cause is likely and not proved.

## A second recorder, on order keys and commits without the leader's disk

A checker that shares no code with `chaos` recorded what Java, HTTP and SQS clients sent and got back. Its author, a model, wrote none of the product, and knew the promises from the manual.

`kill -9` keeps the page cache, so it cannot lose an entry that a leader has committed and written but not synced. A preloaded library therefore blocked a node's writes, to all files or only to its log.
Then that node was killed: alone, with all others, or with a peer that was also wiped. In 33 such stalls of under a second in the order load, 15,345 enqueues were confirmed, and none was lost.
The other faults were kills, pauses, cut links, old disks, joins with splits, and removals. Most runs spilled 40 to 690 MB a node.

| Commit | Load | Nodes at the start, copies | Seed | Saved | Faults | Alarms |
|---|---|---|---|---|---|---|
| 2f87ad59 | Order | 3, 3 | 7101 | 121,330 | 16 | |
| 2f87ad59 | General | 3, 3 | 7102 | 62,023 | 14 | 2 |
| 2f87ad59 | Order | 5, 3 | 7103 | 154,173 | 10 | |
| 2f87ad59 | Order | 5, 5 | 7104 | 109,750 | 18 | |
| 19a5727e | Order | 3, 3 | 7105 | 250,598 | 15 | |
| 19a5727e | Order | 3, 3 | 7106 | 96,436 | 15 | |
| 783699c7 | Order, over TLS | 3, 3 | 7107 | 114,892 | 12 | 1 |
| 783699c7 | Order | 5, 3 | 7108 | 100,606 | 14 | |
| 63ef964b | General | 5, 3 | 7109 | 40,240 | 11 | 3 |
| 63ef964b | Order | 3, 3 | 7110 | 121,926 | 10 | |
| 63ef964b | General | 3, 3 | 7111 | 50,432 | 13 | 7 |
| 45ae18da | Order | 3, 3 | 7112 | 104,375 | 11 | |

No job was lost, made twice by a resend, or leased after its confirmed end. The 413,644 ordered jobs that ran kept their order, their `key_concurrency` and a rising `sequence`. Every queue drained, and low priority got about a twentieth of the starts meanwhile.
Records that were corrupted on purpose set off each of seven rules.

We put all 13 alarms down to the recorder:

- Ten were outcomes that were never confirmed. The same worker had run the job twice under one key and attempt, and the recorder gave the confirmation to the run that had lost its lease. The rule now allows just that.
- Two were a `duplicate` of no known job. An overlapping `run_again` had made the job, and its payload was replaced unseen. The record did not name the client, so one client might have reordered its calls. With each ID kept to one client, none of 725 overlapping first calls was overtaken.
- One was the recorder's own kill, taken for a crash.

Not covered: the loss of data that was written but not synced, tokens, full disks, upgrades, and rates over about 1,700 jobs/s. After all nodes were killed on starved cores, some keys resumed up to 8 s later than others of their queue, and we did not find out why.

### The changed checks

The same reader went through the changed and removed lines of the checks from 0a8de011 to fa0b42d1.

| Change | Verdict |
|---|---|
| The model's new options shifted every script, also in the simulator's seeds that once failed | Weaker. e66d270d gave them their scripts back, and seed 2184 at once showed [a real fault](bugs/evicted-type-frees-shared-slots.md) |
| Held-format seed 4000000000028 failed at 19a5727e, and passes since e66d270d only because it draws other scripts | Weaker. [Its fault](bugs/late-limit-misses-purged-job.md) was fixed in fb47ce7f2, and `FormatFourSlotTest` guards it |
| Only 30 of the simulator's seeds read clients on a beat, as real nodes do. None with tenants or an older format does | A gap, still open |
| Model scripts no longer catch the planted `lookup-during-redrive` | Weaker, by its author's account. `HeldIdTest` catches it |
| `chaos` lets another queue's lease spare a job an attempt | Looser, but just as the manual says, and with a case that must fail |
| A TLS half-close gets no reply, where it got 503 | The product changed. The test now checks that the abandoned cancel was not made |
| `tenants-deep.json` has 30 GB of quota, not 18 | It had never passed, and has not run since |

## Still open

- A lease of an unnamed poller that expires beside a long job at its address may cost an attempt or none, and the check takes either.
- No Java worker crashes in the load, and no queue is wide.
- Seed 3004617 at fc8a93a, the only failure of those 24,000, offers a job after 1.8 s with no fault. Its dispatcher runs out of memory with 64 KB for nine shards and three queues,
  which is more than the 2 KB a pair that the guarantees ask for.
- `refusal` and `available` do not know of another load's jobs, so they fail whenever that load fills the quota. Whether live payloads filled half of it at each such refusal is unchecked.
- With two of five nodes isolated from their peers, a job first ran after 5.9 s at a328a65 and 6.3 s at a8bcca3. One isolated node of three costs about a second.

Three more of its finds have been fixed since.

- A Java enqueue that could not be sent for a whole minute [ended as not saved](bugs/timeout-is-a-refusal.md), where a timeout must be unknown.
- Emptying a worker for a crash suspect [stopped its client's other queues](bugs/suspect-stops-other-queues.md) for 5 s or more.
- `limits-hold` [failed once](bugs/four-jobs-under-a-limit-of-three.md) at a8bcca3, 2 s after a restarted node was back. Tokens named the old dispatcher until then and the new one 5 s later, and three of the four jobs were pushed to a Java worker.

## Order keys in `chaos`

Keyed jobs have three queues and events of their own, so no older rule had to learn that a job may be blocked. Every other job that Java or HTTP sends got a tenant and a priority.

| Build | Seed and faults | Cases of `order` | Broken |
|---|---|---|---|
| Sound | 48211: `kill-all`, `isolate`, `resize`, `pause`, `kill` | 6,474 | 0. The machine was never calm, so the run failed for three older rules with no case |
| With `one-turn-too-many` planted | 5120: `pause` | 1,669 | 79 |
