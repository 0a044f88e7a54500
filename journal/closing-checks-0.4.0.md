# The closing checks of 0.4.0

What did the fixes cost, and do the large runs and the old reproductions pass? Each section names its commit.

## What the fixes cost

`brownout.json` ran on e3d323c4 and 28df08b5 in turn, three times each, on an idle machine of 32 cores and with the default seed. No run lost a job or ran one twice.

| | Limit | e3d323c4 | 28df08b5 |
|---|---|---|---|
| Passed | | 1 of 3 | **0 of 3** |
| Enqueue p99, ms | 25 | **58**, **98**, 23 | **49**, **57**, **54** |
| Enqueue p99.9, ms | 100 | **323**, **232**, 55 | **113**, **120**, **213** |
| Healthy jobs' wait p99 while the database is slow, ms | 100 | **296**, 22, 22 | 60, 23, 21 |
| The worst healthy type's, ms | 1,000 | 872, 366, 35 | 110, 40, 43 |
| CPU a job, µs | | 117, 111, 109 | 110, 109, 114 |

No cost shows beyond the spread. Both builds miss the limits on enqueues, which 0.3.0 met with 12.5 ms on another machine. The cause was not traced, and a smaller cost could hide behind it.

## A deep backlog (K57)

The hour's 144 million jobs did not fit: with the room that is kept for statuses, three copies take about 160 GB. So `bench depth --jobs 72000000 --servers ... --hold 3m` ran at 28df08b5, on four nodes with `--memory 2GB` that shared ten cores. Payloads were 64 bytes, and two nodes kept their data on tmpfs.

| | Measured |
|---|---|
| Jobs | All came out once and intact, and every repeat was a duplicate |
| Resident memory of a node, at 33 and at 69 million waiting | 1,440 to 1,523 MB, and 1,437 to 1,530 |
| The most, sampled every 15 s, after a node was killed for good at full depth | 1,819 MB |

After the repair each node held all 72 million. In [the run that passed its bound](figures-at-ff5f4c3.md#144-million-jobs), a node held 48 million.

## Earlier reproductions

200 black-box scripts ran at 28df08b5, two or three at a time on four shared cores, while the host withheld up to half of the CPU. 181 passed. `power-cut-after-restart` was not run. None of the other 19 showed a new loss.

| Scripts | Verdict |
|---|---|
| `cron-unlike-unix`, `returning-disk-is-erased`, `zone-lost-in-a-move` | They fail [as they did on 0.3.0](closing-checks.md#earlier-reproductions), being outdated. Their adapted copies were not run |
| `python-native-call-loses-lease`, `sqs-differs-in-unlisted-ways` | An open bug, and a listed difference |
| `empty-voter-says-ready`, `found-disk-reruns-survivors-jobs` | The set-up failed, and a second run passed |
| `lowered-key-concurrency-stalls-queue` | 12 jobs started in 45 s, and 242,101 in a second run. The first was not traced |
| `python-stalls-after-a-restart`, `node-jobs-join-wrong-trace` | No verdict. The first's set-up failed twice, and the second could not install its packages |
| `rate-limit-pins-types`, `split-with-retries`, `tokens-copy-the-map`, `many-queues`, `bulk-producer`, `many-types-backlog-stops-node`, `type-for-each-job`, `collapsing-downstream`, `broken-worker-slows-its-type` | **They missed a limit of time or rate,** four of them twice. None was traced, and they need quiet cores |

## Sweeps

About 2,600 fresh simulator seeds and 79,500 model scripts ran, on commits from 28df08b5 to 0a0600ca. The aim was 30,000 and 100,000.
They found [an idle worker](bugs/refused-listing-delays-idle-worker.md), [a release after `stale`](bugs/refused-start-is-not-final.md), [a wait for room](bugs/outsize-job-waits-for-room.md) and [a refused poll](bugs/poll-kept-for-unknown-type.md).

They also found [a record with no worker](bugs/record-lacks-worker.md) and [a late rate](bugs/rate-late-after-hand-back.md).

## The record against the promises

An independent, model-run test recorded 145,610 jobs under 72 faults at 28df08b5, on three to six nodes. None was lost, doubled, early or out of order, though two runs ended with 484 and 71 still waiting. 104 of the 307 promises had cases.
On three nodes one offer of 7,087 was late, at 1,022 ms. On five the cores were full, and 99 of 11,810 were late, by up to 5 s.

## Again at c47a851a

The only later change to the product, a90d019c, undoes 5444184f in the Java client. Each check had cores of its own on a busy machine.

| Check | Result |
|---|---|
| `brownout.json`, on an idle machine | [Nothing lost, and the limits on enqueues missed again](../docs/reference/performance.md#a-brownout). By the medians a job costs 6% more CPU than in 0.3.0. Not traced |
| Upgrades, rollbacks and restores | All nine passed |
| Earlier reproductions | 193 of 199 passed. Five fail as above: three are outdated, one is an open bug and one a listed difference. `python-stalls-after-a-restart` fails its set-up, which wants the client to change nodes. A copy without that demand passes, and waits 53 s on 0.3.0. A second model [checked that change, and added demands of its own](bugs/python-stalls-after-a-restart.md), with the same verdicts |
| The independent record, on three nodes with 17 faults | Every rule held, for 45,407 jobs |
| On five, with 15 faults | Nothing lost or doubled, of 42,039. **One low job was passed by 27 others,** just after a zone was cut off. Not traced |
| `chaos` at 151363fe, with no rule waived | Passed, with a case for every rule. On eight shared cores it missed most of the times that it only measures |
| Simulator seeds | 9,012 ran, of the 30,000 wanted. Three fail, all from open bugs: 88030000813 is [an outsize job](bugs/outsize-job-waits-for-room.md), 88030001168 [an older job's result](bugs/returning-node-shows-older-jobs-result.md), and 88033000237 [a leaving type](bugs/leaving-type-starts-nothing.md) |
| Model scripts | 101,874 ran, and 2,637 with disasters. Three fail, all from open bugs, and their shrunk forms fail at 299f3045 too: 88028004921 is [a late rate](bugs/rate-late-after-split.md), 88031001602 [a missed expiry](bugs/recorded-lease-passes-for-start.md), and 88032021207 [a pool's last slot](bugs/lone-poller-is-refused.md#left-the-last-slot-of-a-small-pool) |

The deep backlog was not run again. The record had no case for most promises about backups, security, the clients and the operator's tools.

Between 299f3045 and 4252d719, 13,722 seeds, 134,564 scripts and 47,784 with disasters had run.

| Failed | Cause |
|---|---|
| Scripts 88006004378, 88009002444, 88009004212, 88012003167 | [A salvage forgot an edit](bugs/salvage-forgets-edit-in-force.md). Fixed |
| Script 88009002126 | [A merge brought back a letter](bugs/merge-brings-back-completed-letter.md). Fixed |
| Script 88020005268 | [An early job](bugs/retry-now-ends-delay-after-disasters.md). Fixed |
| Seed 4088018000657 | [A lost recall](bugs/job-stranded-at-left-dispatcher.md). Fixed |
| Scripts 88004001413, 88009004800, 88012003469 | The rig took two jobs of an order key for one. Fixed |
| Script 88017000701 and, by their steps alone, 88020005181 and 88020006152 | The rig merged in a dead letter that had just aged out, and still can |
| Script 88015000179, seed 388007000382 | [A new issuer's wait](bugs/rate-late-after-split.md). Open |
| Seeds 88007000168, 88010000021, 88010000393, 88014000518 | [An outsize job](bugs/outsize-job-waits-for-room.md). Open |
| Seed 388007000131 | [Workers' turns](bugs/workers-beyond-memory-take-turns.md). A stated limit |
| Seed 5088010000164 | [A gone job counted as running](bugs/gone-job-counts-as-running.md). Open |

## After the last fixes

The product's last change is e26e8b02. 78f4c056 has it, and 94ba299f lacks only it and 3aa7d781.

| Check | At | Result |
|---|---|---|
| `demo`, from a fresh clone | 78f4c056 | Passed |
| `brownout-short.json`, once, on an idle machine | 78f4c056 | Passed every limit. None of 3,035,965 jobs was lost, and enqueues took 12 ms at p99 |
| The independent record, on three nodes with 17 faults | 78f4c056 | Every rule held, for 45,168 jobs |
| On five, with 16 faults | 78f4c056 | Nothing lost or doubled, of 43,488. **Two jobs were passed by 18 and 37 of higher priority,** 3 s after a kill. Not traced |
| `chaos`, on six shared cores | 8f27f2ab | Passed, with a case for every rule. It missed 13 of the 14 times that it only measures |
| Upgrades, rollbacks and restores | 94ba299f | Eight of nine passed. **`mistaken-roll` failed,** from [an older bug](bugs/old-leader-holds-up-mistaken-roll.md) |
| Earlier reproductions | 94ba299f | 191 of 199 passed. Six fail as at c47a851a, and the stricter copy of `python-stalls-after-a-restart` passes. The other two passed at 78f4c056: one's harness had read a process that had just gone, and `far-replica-catches-up-slowly` had run beside the full tests, at 85 MB/s and not 108 |
| `power-cut-after-restart 1 7000`, once | 78f4c056 | None of 31,200 jobs was lost |
| Simulator seeds | 94ba299f | 6,392 ran, and none failed |
| Model scripts | 94ba299f | 37,681 ran, and 17,956 with disasters. 88041010602 is [a late rate](bugs/rate-late-after-split.md), and 88036000350 [a letter that aged out](bugs/scripts-merge-letter-that-aged-out.md) |
| Model scripts with disasters | 78f4c056 | 4,482 ran, and three failed. By their steps alone, 88045000171 and 88045001699 merge a letter that aged out. Both fail at 94ba299f and pass at c47a851a. **88046000877 was not traced:** a salvage made a dead letter of a job that had been edited while it ran. It fails at c47a851a too |

`brownout.json` and the deep backlog were not run again, so the cost of these fixes was not measured. `node-jobs-join-wrong-trace` could not install its packages.
