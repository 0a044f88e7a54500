# The closing checks of 0.3.0

Do real upgrades keep every job, and do the reproductions of earlier bugs still pass? All but [the last runs](#the-last-runs) were on fc3063d00, on a shared 32-core machine with a load average of 50 to 170. "Quiet cores" ran nothing else, but shared the disk.
No run lost a job. One bug that was thought fixed was not, and is now mostly fixed. `scripts/rolling-upgrade` has no verdict on the final code.

## Upgrades and restores

All nine checks of `scripts/check-upgrades.py` pass.

| From | Checks |
|---|---|
| 18101d19 | A rolling upgrade, a rollback under each kind of hold, and a restore of its backup |
| 5226a23d | One stop, also with a dead member or a dead voter. A rolling upgrade that is begun by mistake, and a restore of its backup |

The script had been failing, as it compared the wording of a 404 across releases. It now compares the code.
It also lacked cancelled and paused jobs, headers and schedules. It now has them, and after the upgrade it runs delayed, paused, failed and dead jobs, finds one job for each tick, and uses an order key, a tenant, a priority and results.

## The slow enqueues of a rolling upgrade

`scripts/rolling-upgrade` allows an enqueue 1 s at 15,000 jobs/s. On a busy machine it lost none of 2,199,981 jobs, but an enqueue took 3.8 s. In that run they took 2.9 s before any node had been restarted.

Each row below is one run, unless it gives three figures. All start on 18101d19, and the short runs restart each node once. They measured times only.

| Cores | Run | Slowest enqueue |
|---|---|---|
| 12 quiet | Forward, back and forward | 1.19 s |
| 12 quiet | Short, with the data in memory | 2.97 s |
| 12 quiet | The same, profiled | 2.01 s |
| 12 quiet | The same, with the optimising compilers at idle priority | 3.28 s |
| 12 quiet | The same, but restarting on 18101d19 itself | 7.3 s |
| 32, an idle machine | Short | 882, 361 and 400 ms. The host stole up to 20% of the CPU in the first |

The slow seconds begin when a node returns, and end just after it leads again. We first blamed its catch-up's writes on the shared disk, but data in memory did no better.
The machine is out of CPU then. Its 12 cores are 4 to 18% idle, the three nodes' optimising compilers take up to five of them, and each log thread waits for a core about as long as it runs. A leader's log thread does the same work as in a calm second.
This is the [cold start](cold-start.md), and the last release is no better at it. Nothing was changed, so the script needs an idle machine of more than 12 cores.

## Earlier reproductions

These are 131 black-box scripts on real processes, which are kept outside this repository. 118 passed as they stood. The other 13:

| Script | It showed | Verdict |
|---|---|---|
| `broken-worker-slows-its-type` | A quarter of the rate, in one try of three | **[A bug](bugs/broken-worker-passes-for-overload.md)**, which was missing from the known issues |
| `cron-unlike-unix` | `*/2` with a weekday ticks on other days | Outdated. It wants Vixie's rule, and the manual states POSIX's. A copy that wants the exact day by that rule passes |
| `zone-lost-in-a-move` | "No replica moved" | Outdated. It awaits a step of four voters, which the fix removed. With any change of voters as the trigger, 100 of 100 jobs are saved |
| `returning-disk-is-erased` | 155 of 155 jobs are not waiting | Outdated. Salvaged jobs are now dead letters, and a redrive of those brings back all 155 |
| `found-disk-reruns-survivors-jobs` | 13,237 jobs "never came back" | Short of CPU. In two starved repeats the script hung up on its redrive after 20 s. The rest were still dead letters, and further redrives brought back all 24,600. It passes on quiet cores |
| `catch-up-with-retries`, `split-with-retries` | No end in 420 s | They pass in 51 and 59 s on six quiet cores, with 250 and 320 s of CPU |
| `many-types-backlog-stops-node`, `type-for-each-job` | Not drained in time, and no node stopped | They drain in time on six quiet cores. Shards of the first still lose a leader now and then |
| `far-replica-catches-up-slowly` | 25 MB/s, against 46 next door | It passes on quiet cores, with 108 MB/s on a link of 138 |
| `merge-remembered-id-drops-job` | A cluster did not start | It passed a second run. The log was not kept. Its two clusters draw the same ports one time in 30, which may be the cause |
| `power-cut-after-restart`, `restore-refuses-upgraded-policy` | Their set-up failed | We gave one no arguments, and the other the wrong old release. Both pass |

## The last runs

The load average was 100 to 240 on 32 cores, and there were no quiet cores. No run showed a lost job or a wrong answer. The product code of a5a419007 is that of 89e891f83.

| Check | Commit | Result |
|---|---|---|
| The nine upgrades and restores | 5700c669c | All passed |
| The same | 89e891f83 | Seven passed, and two failed |
| A rerun of those two | a5a419007 | Both passed |
| `scripts/rolling-upgrade` | 5700c669c | **No verdict.** It was cut off after 360 s |
| A rerun of it at scale 0.1 | a5a419007 | **No verdict.** We stopped it after six of its nine restarts, to free the CPU |
| The 131 reproductions | 162cc658e | 127 passed at the first try, three of them in the copies described above. One passed one try of three |
| The other three of them | a5a419007 | **No verdict** on `far-replica-catches-up-slowly`, `found-disk-reruns-survivors-jobs` or `type-for-each-job`, which we stopped likewise |

| Failure | It showed | Verdict |
|---|---|---|
| `rollback-command` | A node was not ready in 60 s | Short of CPU. It took 50 s to listen |
| `restore-last` | Besides the restore's gap, a schedule lacked the job of the last tick but one before it | Probably the check is too strict. A backup reads its shards in turn, and [may lack a job that is saved meanwhile](../docs/operating/backup.md). The backup's start was not recorded, so this is inferred. The check is unchanged, and can fail so again if a backup is slow |
| `scripts/rolling-upgrade` | Enqueues took 10 s before any restart, and up to 143 s. `chaos` found no broken promise in 50,936 jobs, but failed for lack of a case of `order`. `bench` did not finish its check | Short of CPU. The nine restarts took 309 s, so `chaos` had ended before the second upgrade was done, and could send no order key |
| `many-types-backlog-stops-node`, in an adapted copy | 251,728, 0 and 216,385 of 300,000 jobs were left at its deadline. No node stopped | Probably short of CPU, as above. It was not repeated on quiet cores |

**A review of `check-upgrades.py`.** Comparing only an error's code is sound: a job that vanishes or returns still differs, and so does any other refusal. But the script, before that change too, never looked at what it first saw, so the same error before and after would have passed. It now requires `not_found` of finished and cancelled jobs, and a job of all others. The runs above had that.

## On idle cores

The four that had no verdict ran again at 6285ef7a, once each, and passed. `scripts/rolling-upgrade` had 26 cores. It lost none of 2,200,490 jobs, its slowest enqueue took 785 ms, and `chaos` found no broken promise in 55,067 more.
