# A review of the checks' excuses

Many checks had been loosened after a failure, and none of the random ones ever salvaged, merged or accepted a loss. A model that wrote none of them reviewed each. A verdict is from reading unless it names a run.

## Excuses that could hide a lost job or a wrong order

| Check | It was | It is |
|---|---|---|
| The simulator's audit of losses | Any later cancel of an ID exempted all its jobs | A cancel exempts the job that it names or returns. One that found nothing exempts none (`WitnessTest`) |
| Its audit of concurrency | A job that might be cancelled stopped counting | It counts until its run or lease ends |
| `chaos`, `nothing-lost` | One unanswered cancel excused every job of its ID | It excuses one (`VerdictTest`) |
| `chaos`, `order` | Only first runs were judged | Every lease shows that its job was still in line (`OrderCases`) |

`chaos` still misses a rerun of a key's last job, as it records no confirmation of an ordered job's outcome.

## Loosened checks

| | Verdict |
|---|---|
| K129 | Stays. It excuses only types with a concurrency, under the condition that docs/limits.md states. Why ed751910 brought seed 5008222 there was not traced |
| K130 | Tightened. A split is noticed within 10 ms of the map's change, and counts from then as the model's own `split` step does |
| K131 | Tightened. Slow reads excuse only jobs that are ordered or limited |
| K133 | The dry run's allowance had been removed. A lost lease may show as delayed only if a fault met it |
| K134 | Stays. It needs a fault or slow reads, and a poll that lasted a whole lease |
| K135 | Tightened. `GetQueueUrl` is asked again, and must be answered within a minute. A refused poll still asks again, only at 64 KB, and the run fails if it is never served |
| K136 | The late rate is removed, and any dead letter's hold had been. A deleted letter's hold is an exact rule. A poll's hold lasts 10 ms. The second of rest is what the manual promises |
| K137 | Stays. The model judges those letters, and the wait that was cut asserts nothing |
| K138 | Tightened. It needs the frozen node's own word that it stood still. The history now says which node answered (`VerdictTest`) |
| K139 | Stays. It is the rule of docs/dispatch.md for unnamed pollers |
| K140, K141 | Both had been undone |
| K142 | The old case is there on 16 seeds, and is expected to fail |
| K143 | Stays. The attempts are exact for the company that the job had, and a failover adds one run at most |
| K144 | The product's timing changed, and the test pins the new one to the second |
| K145 | Stays. Each wait still falls in one window, which `MetricsTest` shows |
| K146 | As strict. The poller must still get a job within the second. The last 100 ms are for older jobs, which must go first |
| K147 | As strict. `collapse-and-early-hiccup` could still get worse unseen |
| K148 | Stays. The quick run plays 944 scripts, and rare faults need a sweep |

## Tests changed since 0.3.0

| Test | Verdict |
|---|---|
| The model's `marksLetters` | Exact at format 6. Below it, it allows a letter to be marked or not, which is looser than 0.3.0's rule. It stays |
| Its limit for each queue | As strict. It never counted across queues |
| Its allowance for a late SQS send (K26) | Removed, as the bug is fixed |
| `Order.hasRisen`, `OrderTest` | Stricter. A sequence must now stay the same through restores and redrives |
| `HttpJobOptionsTest` | Sound. `ReplacedPayloadTest` has the new rule for the old case |
| `FlippedBitTest` | As strict. Only the set-up is repeated, and a kind with no file still fails |
| `BackupTest` | It had lost its merge that just fits. Mended |
| `FIND_WORKER` | As strict. The signals go to the same processes |
| `SilentShardLimitTest` | As strict. A redirect counts as no job, and both bounds on the start stand |
| `AddressTest` | Weaker. The case that it dropped [fails](bugs/node-and-its-copy-both-stop.md), and is back |

## Disasters in the model

The model already had one copy and every kind of job. It got [steps](../docs/internals/model.md) that must change nothing, so they need almost no rules. They are put into a script after it is drawn, so that each old seed keeps its script.
So they cannot judge a disaster that rightly loses or brings back jobs, an unreadable index, or a merge of settings or of a newer backup.

The first 2,800 scripts found three bugs: [a rerun](bugs/merge-reruns-earlier-job-of-id.md), [an early expiry](bugs/merge-takes-old-lease-for-progress.md) and [a lasting delay](bugs/salvage-keeps-replaced-delay.md).

| Planted bug | Caught by |
|---|---|
| `merge-overlooks-completion` | Seed 32 |
| `found-disk-doubles-jobs` | Seed 189 |
| `salvage-drops-results` | Seed 500 |
| `salvage-scrambles-order` | A written script. Drawn ones missed it for 110 s on three cores |

**A wrong guess.** At first the salvages were none: a shard whose log has all its entries is rebuilt from those. The door now turns the log over first.

## Sweeps

- **K14.** Scripts shared their workers' names, so one's lease was company for another's. Each now has its own, and seeds 710000887 and 400710000257 pass. They were not run just before that change.
- **K158.** Of 218 fresh simulator seeds, 3905000035 failed: a poll stayed empty at a dispatcher of 64 KB. It passes on later code, which has e1d69111. 4710000458 still fails so, at a worker's wait, and was not traced.
- Seed 3000000013 failed as a listing lacked an ordered job, while a worker subscribed and stopped with nothing. The trace shows its lease being sent, recorded and given back meanwhile. The model now allows that, only for an ordered or limited job beside such a worker.
- **K161.** `QueueQuotaFaultsTest` passed seeds 101 to 145, among them 125.
- **K159, K160, K162** were not run again.

### Later sweeps

A seed cost about 1.8 s of a core, and a script 0.13 to 0.22 s. So these fall far short of the 30,000 seeds and 100,000 scripts that were wanted.

| Code | Run | Failed |
|---|---|---|
| 28df08b5 | 1,647 seeds, from eight ranges | [4820000124](bugs/refused-listing-delays-idle-worker.md) |
| | 1,500 scripts | None |
| | 3,000 scripts with disasters | 78820001817 |
| About the same, with the narrower excuses | 10,000 scripts | None |
| | 938 seeds | [300821000031](bugs/outsize-job-waits-for-room.md), and [three with one cause](bugs/refused-start-is-not-final.md) |
| 52b36cd7 | 5,000 scripts | None |

Script 78820001817 lost both nodes' indexes 20 ms after a move, while the old replica was still there. Its job became a salvaged dead letter, as docs/damage.md says. The `salvage` step now waits for that replica to go. Nobody else has reviewed that change.

**K149** stays. The only error that `check-upgrades.py` accepts is `not_found`, for exactly the jobs that are gone.

**K165.** Each of these planted bugs was applied, and the named check was run.

| Planted bug | Caught by |
|---|---|
| `shared-loss-charged` | `leases-lost-together.txt`, on all 24 seeds, with a new rule |
| `lookup-during-redrive` | `look-during-redrive.txt`, on 7 of 24 |
| `cancelled-job-frees-its-slot` | `young-job-frees-new-limit.txt` |
| `replaced-payload-still-starts` | `RemovedJobTest`. A script aimed at it missed, probably as no script cuts a link |
| `repeated-step-counts-too-few` | `BulkCountsTest`. Drawn scripts missed it for 70 s |
| `cancel-leaves-id-held` | **Neither** `HeldIdTest` nor a script aimed at it. At format 6 the dead letter's own mark probably frees the ID too |

`lease-past-horizon` needs a partition, which no script has. It was not run again.

## Changes from f3db0b48 to eac23ce0

These verdicts are from an independent, model-run review, by reading alone. The rows that name `ExcusesTest` were rewritten afterwards, by the model that tightened those checks.

| Test or check | Verdict |
|---|---|
| `BackupTest`'s owed ticks | It had been cut to 7,200 ticks, which a node may make before the backup. [Mended](bugs/backup-drops-owed-ticks.md): the timeout was traced to the backup's look-ups, and the 24,000 are back. `soIsOneWhoseQuotaKeepsItFromMakingAny` asserts that its ticks are owed |
| `Slots.mayBeLeasedInVain` | Was wider than it need be, as it also excused a job that was delayed, blocked, paused or not of the worker's type. It now requires that this worker could have been offered the job (`ExcusesTest`) |
| The model's look-up rule | As exact, and the old one copied a bug |
| `TokensTest`'s resend | Stricter. The old one sent no token |
| `theUsualCompletionAlwaysHasTheSameDecision` | Rightly narrower. The only caller of `tryComplete` passes jobs that the reporter holds |
| `ResentEndingTest` | As strict. The wait is in the set-up, before the fault |
| `aProcessThatOutlivesAKilledWorkerReadsTheWholePayload` | As strict. The old survivor is now rightly killed, and the new one still reads only after the kill |
| K132 | Tightened again. The type must run a job in the asker's own pool, which takes every type, and no other slot of it may be idle (`ExcusesTest`). That is the manual's reserve. The model still does not ask whether the running job is overdue |
| The model's rate check | It skipped the second after a salvage, which hid [a bug](bugs/salvage-forgets-starts.md). It now skips nothing, and only a restored cluster counts afresh (`ExcusesTest`) |
| `SpillDuringLookUpTest`, `UnstoredRunsTest`, `StaleCountsTest`, `SalvagedStateTest`, `NativeLibrariesTest`, scripts' worker names | As strict |
| The checks of cancels, order, limits and SQS calls | Stricter |

| Promise | How it is weaker |
|---|---|
| A backlog drains at 95% of its rate | Now "less where a commit takes over 100 ms". That was so before, but [a fix](bugs/overtaken-issuer-forgets-starts.md) made it worse, and it is no known issue |
| A merge runs no job again that is known to have completed | It now may, if the job has an order key. That is the recorded cost of [two](bugs/merge-leaves-gap-in-order-key.md) [fixes](bugs/merge-beside-workers-leaves-gap.md) |
| A look-up finds nothing once the ID's last job has gone | A queue that keeps no records is now excepted. `http.md` already said "the latest dead" |
| Each type's counts are exact | Four of them start again with each leader. Only the text changed |
| A sender is remembered for five minutes | It can now also be forgotten for want of bytes, and its resends get `unknown` |
| SQS without the control group | Queues cannot be listed |
| A block that stays unreadable is given up | Now one that is unreadable at a compaction, move or salvage |

## Changes from 28df08b5 to 0a0600ca

These verdicts too are from an independent, model-run review, by reading alone.

| Test or check | Verdict |
|---|---|
| `MergeTest.finishMergeOfTwoEdits` | **Narrower.** Both jobs went in one request, and now go in two, also in the case that the fix made pass. The old form was not wrong, and looks as if it would pass. Run both |
| `WorkerCrashTest`'s failovers | As exact, but of a [weaker promise](bugs/suspects-charged-across-a-drain.md). It takes its count from the product's `SHARED_LOSSES_MAX`, and so would follow a change of that. Write the manual's 8 |
| The model's `Nodes.loseIndexes` | The old step was wrong by docs/damage.md. But it is **narrower,** as no script now salvages beside a move's old replica. Add a case that does, and demands each job once, live or as a salvaged dead letter |
| `SalvageTest.withTwoIndexesLostAndTheThirdCopyBehind` | Stricter. The old one expected a cancelled job to come back |
| `BackupTest.aTickThatTwoClustersMadeIsOneJob` | Stricter. Schedules now make the ticks, and the restore must count one. The old one [demanded a bug](bugs/merge-drops-repeated-tick.md) |
| `MergeTest.norIfItHasAnOrderKey` | As strict. The old one edited an ordered job, which `Limits` refuses |
| `JobFinderTest` | Rightly removed with its class. The 24,000 ticks cover what replaced it, but not thousands of ordered jobs that finish during a backup |
| The model's rules for listings, last slots, rates, leases lost together and carried leases | Stricter. So is `chaos` about a frozen node |
| The simulator's watch for splits | It pins a split to 10 ms, where it took the gap between two calls |
| Planted bugs | The five that changed plant the same faults, and all 65 apply. Two now name a test, as the model missed them. **No check is known to catch** `cancel-leaves-id-held`, which still names the model. Try one below format 6 |
| `OutOfRoomTest`, `HttpMishapsTest`, `SubscriptionTest` | Stricter |
| `FinishedJobsTest`, `PastCapacityTest`, `MovedHangTest`, `UsedQueuesTest`, `ClusterTimeTest`, `Lives` | As strict. The old cases keep their numbers |

| Promise | How it is weaker |
|---|---|
| A suspect that ran alone is charged, though its dispatcher is lost (`dispatch.md`) | It is not. It can crash up to nine workers first, where it was three |
| A backup leaves no hole in an order key (`backup.md`) | The exception was a loop of queues. It is now any key whose jobs move between all eight readings |
| A tick is the same job in any cluster (`backup.md`) | Not if its type differs, or if it was made below format 6 and has begun |
| A merge is refused if it shortens the SQS retention of the cluster's jobs (`backup.md`) | It [goes ahead](bugs/merge-drops-sqs-attributes.md), so a failing message may become a dead letter sooner |
| A lone poller is never refused a slot (`scheduling.md`) | It can be after a failover |
| A salvage keeps jobs as they were (`damage.md`) | With an unreadable index, payloads that were replaced below format 6 become dead letters. A purge, redrive or listing that is under way fails |
| Damaged records need no action (`damage.md`) | A split now waits for a peer that is down or runs 0.3.0 |
| A job that has not begun expires (`jobs.md`) | If it is held up in its worker, its dead letter shows one attempt |
| The jobs of a poll that hangs up use no attempt (`http.md`) | Unless the reply had left |
| The HTTP clients work behind a proxy (`http-clients.md`) | Closing may take 15 s. An ID with a `/` may be `unsupported` at an older node. A worker also stops taking jobs at 256 KiB of small results |
| Only counts by type can lag (`monitoring.md`) | Totals can too |

## The test that 756d100c replaced

A model that wrote neither compared `ExportTest.atFormatSixAnEarlierReleaseIsRefused` with `aClientThatMayDropATenantIsRefused`, and ran `ExportTest` with four faults planted in `Sweeps`.

| Planted fault | Caught |
|---|---|
| No export is refused | Yes |
| Only one with a tenant or priority is, as before the fix | Yes |
| Exports are refused at format 5 too | Yes, by `aClientThatWouldDropSomethingGetsNoBackup` |
| All are refused but one with a tenant or priority | **No** |

**Verdict: stricter about a plain job, but narrower.** It had dropped the job with a tenant, which was the old test's subject. That case is back, and the fourth fault is now caught.
The old demand that a plain job's export succeed is gone on purpose, and is [the fix's recorded cost](bugs/last-releases-backup-drops-sequels.md).

## The model's merges, as abb399dc changed them

A model that did not write it read the change, and ran the rig with the old and the new `Backup.isSame`. That method picks the jobs of an earlier backup that the rig merges in. No rule of the model changed.

| Run | Result |
|---|---|
| `merge-after-keys-change.txt`, old method | Fails |
| The same, new method | Passes. It leaves out one more job, which is no longer in the cluster, and which a merge would rightly bring back |
| Drawn scripts with disasters, from seed 88030000000 | Of 958 jobs in earlier backups, both methods pick the same 685 |

**Verdict: as strict.** A job's queue and ID never change, so the new terms can only part two different jobs.

One gap is older than the change. Of those 958 jobs, 102 were still in the cluster under another key, and neither method merges them in. So the model does not check that a merge knows a job whose key has changed.
