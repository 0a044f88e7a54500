# The closing checks of 0.5.0

## The last run

All 220 [earlier reproductions](#earlier-reproductions) ran again. 17 of them ran as [copies that follow today's manual](#outdated). None showed a lost job or a wrong answer.

| Commit | Scripts | Passed at the first run | Four cores were shared by |
|---|---|---|---|
| 1bd6744b6 | 130 that hardly judge times | 130 | Four scripts |
| 315969578 | 72 others | 70 | Three scripts |
| 315969578 | 17 that judge times or need much CPU | 16 | No other script |
| c2b9d6f4e | The first 130 again, `python-stalls-after-a-restart` again, and `node-jobs-join-wrong-trace` | 131 | Three scripts |

The machine was never quiet. Its load average was mostly 35 to 100 on 32 cores, and simulations at idle priority were allowed on our cores. No script ran on a later commit, and none in its `--control` form.

### The failures

| Script | It showed | Verdict |
|---|---|---|
| `type-for-each-job` | 327,903 of 450,000 jobs in 60 s, alone on its cores | **[An open bug](bugs/widening-slows-shared-cores.md),** new since 078c51e7. It still fails |
| `found-disk-reruns-survivors-jobs` | Its first redrive had no answer in 20 s | Short of CPU. In a traced copy, on the same crowded cores, the letters fell steadily for 41 s. The log threads ran for 7.6 s of that, and waited 91.7 s for a core. No job was missing or ran again. Alone, the script passed with redrives of 5.7 and 5.8 s |
| `damaged-index-deletes-backlog` | The recovery took 29 s, where 27 are allowed | All 20,000 jobs were salvaged, in 5.8 s, and redriven, in 5.3 s. The rest was the node's start, and the script's commands and waits. It stopped before it ran the jobs. Alone, it passed in 23 s from start to end, against 42. That the crowding caused it is an inference |
| `bullmq-export-drops-jobs` | No Redis, at c2b9d6f4e | Our slip. With Redis on its path it passed |

### The five that were in doubt

Each ran once at 315969578, alone on four cores, and passed. A pass does not explain an earlier failure.

| Script | It showed | What is known now |
|---|---|---|
| `survivors-edited-jobs-never-run` | `status` was well, and all 30 jobs ran | The one failure of `status` is still not explained |
| `split-with-retries` | Both splits had ended after 104 s of the 150 | They began 62 s after the node joined, and took 34 s. By reading, the planner puts off such a split while the backlog seems to drain, which it judges over a minute. That may be why the earlier run was late, but neither wait was traced |
| `broken-worker-slows-its-type` | 18,254, 18,313 and 18,259 jobs, of a possible 19,200 | The earlier miss was not traced |
| `lowered-key-concurrency-stalls-queue` | 225,254 jobs in 45 s | [Still open](bugs/lowered-key-concurrency-stalls-queue.md#still-slow-in-050) for busy cores |
| `many-queues` | 0.4 cores at rest | A lucky span: a traced copy took 1.1 cores in the next. [Its cause is found](bugs/many-queues-are-reseated-at-rest.md), and a patch is kept |

## Earlier reproductions

220 black-box scripts, which are kept outside this repository, ran at 078c51e7 on busy cores. 192 passed. The other 28 ran again at b47616e1f, or where it says so with ec55dc2c9's change. They had four cores, often shared with two other scripts, and the machine's load average was 40 to 200. None showed a lost job.

### Faults, and failures that were not explained

| Script | At 078c51e7 | Verdict |
|---|---|---|
| `lowered-key-concurrency-stalls-queue` | 425 and 3,799 jobs in 45 s | **[A bug, partly fixed](bugs/lowered-key-concurrency-stalls-queue.md#still-slow-in-050)** in ec55dc2c9. It then passed with 165,663, but a traced copy on more crowded cores started only 6,869 |
| `many-queues` | 0.8 cores at rest, where 0.5 is allowed | **[An open bug](bugs/many-queues-are-reseated-at-rest.md).** With ec55dc2c9 traced copies passed twice with 0.3, but by luck: later spans of the same runs took up to 1.6 |
| `survivors-edited-jobs-never-run` | `status` exited 1, some 5 s after `accept-risk` | Not explained, as the script kept no output. It stopped before it looked for a job. In three more runs `status` was well, and all 30 jobs ran |
| `split-with-retries` | One split of two in 150 s | Not traced. In one more run both ended in 56 s. No node ran out of heap, which is the fault that it guards against |
| `broken-worker-slows-its-type` | 17,172, 15,978 and 15,376 jobs, where each try needs 16,000 | Not traced. With ec55dc2c9 it did 16,765, 18,029 and 18,234. The [old fault](bugs/broken-worker-passes-for-overload.md) left about 5,000 |

### The 2,332 jobs that "never came back"

`found-disk-reruns-survivors-jobs` hangs up on its redrive after 20 s, which [stops the redrive](../docs/reference/http.md#if-you-hang-up), and it then takes the remaining dead letters for lost. We guessed that it had redriven before the salvage had ended. A copy that samples the statistics showed otherwise:

| The script waits for a redrive | The salvage | The redrive | Jobs that did not run | Dead letters left |
|---|---|---|---|---|
| 20 s | Had ended, with 24,600 letters | Cut off | 4,982 | 5,392 |
| 200 s | The same | 24,600 in 10 s | 0 | 0 |

The first failure left no such record, so that it had this cause is an inference.

An operator is told when a salvage has ended: in neither run did a letter arrive after a sample with every node ready and no trouble. But while the returning node restarts to set its files aside, there are moments with no trouble and that node not ready. The manual now says to wait for both.

### Fixed since

`edited-job-starves`, `audit-misses-backup`, `changed-secret-strands-next-restart`, `sqs-access-policies-fill-the-map` and `work-as-first-process-keeps-zombies` pass unchanged.

### Not set up

| Script | It lacked | With that |
|---|---|---|
| `power-cut-after-restart` | Its arguments | With `1 7000`, none of 31,200 jobs was lost. It is a race, so one pass proves little |
| `bullmq-export-drops-jobs` | Redis, BullMQ and the page's new path | All 3 jobs were exported |
| `node-jobs-join-wrong-trace` | Its packages, as it ran with no network | None of 500 jobs had another's trace |

### Outdated

A copy of each that follows today's manual passed, in one run. A model that wrote none of them then checked the copies, and tightened eight that were looser than their originals. The last run used those.

| Scripts | What the copy demands |
|---|---|
| `damaged-index-deletes-backlog`, `damaged-log-on-full-disk`, `lost-index-reruns-remembered-jobs`, `salvage-buries-jobs-without-payload` | No job runs before `accept-risk` or before the redrive. After it, what the original demands |
| `ticks-after-salvage` | No job runs before `accept-risk`, and no completed tick runs again after the redrive |
| `salvage-scrambles-order` | The key's order holds after the redrive. The result is kept or counted as dropped, as the original demands. The first copy did not ask for that, and the product counted none until c0676cd69 |
| `returning-disk-is-erased` | None of the 155 jobs waits before the redrive, and all do after it |
| `merge-keeps-earlier-stage` | A merge changes none of the 90 jobs that the cluster has, and each runs once |
| `resumed-restore-skips-missing-jobs` | A merge is refused, and the same `restore` again brings all 3,000 jobs |
| `python-stalls-after-a-restart` | The original's case, set up by one call while each node is down. Then, after each of three rolling restarts an enqueue is saved in 3 s |
| `drifting-clock` | The warning, in its new words |
| `zone-lost-in-a-move`, `cron-unlike-unix` | [As for 0.3.0](closing-checks.md#earlier-reproductions) |
| `sqs-differs-in-unlisted-ways` | A late extension gets the error that the manual lists |
