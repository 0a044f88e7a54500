# The first fixes since 0.5.0, and how far they were checked

All verdicts here are model-labelled. The machine was shared by up to eight builds and tests, with a load average of 40 to 125 on 32 cores, and its host took up to 40% of the CPU. So only the last section's times mean much.

## Independent tests

Three tests of c77f1a693 covered disks and power cuts, SQS and the Java client behind proxies, and the standby with backups. They found 19 bugs. The record of 87,991 jobs under 17 rounds of faults showed no loss, and its checker caught 11 of 11 planted faults.

Five further tests then tried the fixes on real processes, and found 20 more. Most were caused by the fixes. Two fixes were undone, as their new bugs were worse: [the stale start check](bugs/bulk-call-starts-replaced-payload.md) and [passing a hung request in Go and Ruby](bugs/hung-request-holds-go-and-ruby-enqueues.md).
**No independent test has seen the fixes for those 20.** Nor did one run the changes to renewals, `max_delay_ms`, placement, added folders, term ends, forbidden SQS deletions, expired certificates or the outbox's TLS.

One roll from 0.5.0, with a standby and an outbox, lost and doubled none of 10,665 rows. It showed that [an upgraded standby stopped following](bugs/upgraded-standby-cannot-follow.md).

## Reproductions with no plain pass

| Reproduction | Result |
|---|---|
| A late healthy type joins the slow types' limit | Failed on full cores, with waits of 129 s. Passed on cores with 18% idle, with waits of 0.9 s. `LongBrownoutTest` misses its bound, and showed no gain over 0.5.0 |
| A healthy backlog behind the drain's meter | Not tried on a real disk |
| Three paused machines of seven | All seven kept one time in both runs. In the first, 137 jobs expired, on cores so full that `status` took 18 s, which was not traced. The second passed, on quieter cores |
| The outbox beside a long transaction | Passed twice, narrowly |
| A salvage strands a final job | Replaced by [a copy](roll-calls-salvage-check.txt) that expects a dead letter |
| A proxy refuses follow-ups | Replaced by a conformance case |

## Changed tests, as a second reader judged them

| Test | Verdict |
|---|---|
| The backup's tests, `ChainBackups`, `MergedBatchTest`, `PromotionAudit`, `TwoRegions`, `HttpCrashesTest`, `CrashSuspectsTest`, `JobReaderTest`, `MonitoringTest` | As strict, or stricter |
| `BatchRules` | **Weaker.** A full count may stay awaiting under faults, and without limit once a redrive may have been sent |
| `PythonStandbyTest` | **Weaker.** It no longer shows that a run which is blocked past `max_run_ms` is ever charged |
| `StandbyTest.checkAllEndOncePromoted` | **Weaker.** It forces the promotion, so it no longer shows that an unforced one ends |
| The copy of the salvage's reproduction | **Weaker.** It does not require that only salvaged final jobs die |
| Three cases of `BatchTest`, and three deleted mutants | The cases cover only format 7, and the mutants covered code that format 7 still uses |
| `OneStopUpgradeTest` | Not read. It expects format 8 where it expected 7 |

The mutants `resend-not-recognised` and `old-files-deleted-after-loss` no longer apply. Many of the new tests for backups, the outbox and the clients were not run against the old code, where only their reproductions were.

## Promises whose words changed

- A promotion takes under 10 s only if it is forced, or the standby has caught up. That is the price of losing nothing.
- A queue's first `CreateQueue` may add attributes that nobody has set. The guarantee said that it changes nothing if the queue exists.
- Follow-ups may take a queue an eighth past its quota, so that it drains, and one completion more on each shard. The last part is listed as a bug.

## Not begun

- One cut for a standby's snapshots, and a standby at the full rate.
- Batches, chains, schedules and quotas in the model's scripts, and long IDs in the simulator's debts.
- The Helm chart's rollout and first install.
- Deleting what format 8 replaces. Claims, lasting senders, rounds and the holds for 0.5.0's backups all still serve format 7.

## On the quiet machine, at e5189b3b7

One run each, with no run of 0.5.0 beside it.

| Check | Result |
|---|---|
| `.ci/run` | 6,622 passed and 84 skipped, in 25 minutes |
| `./tidewater demo`, from a fresh clone | Passed |
| `bench workloads/brownout-short.json` | Passed. 0 of 3,035,994 lost, enqueues 14.3 ms at p99 and 21.5 at p99.9, 165 µs a job |
| `scripts/rolling-upgrade` from 0.5.0 with `upgrade.json`: forward, back and forward | Passed. 0 of 2,200,754 lost, and the slowest enqueue took 591 ms. It has no standby, outbox or TLS |
