# The closing checks of 0.5.0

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

A copy of each that follows today's manual passed, in one run. Nobody else has checked those copies yet.

| Scripts | What the copy demands |
|---|---|
| `damaged-index-deletes-backlog`, `damaged-log-on-full-disk`, `lost-index-reruns-remembered-jobs`, `salvage-buries-jobs-without-payload` | No job runs before `accept-risk` or before the redrive. After it, what the original demands |
| `ticks-after-salvage` | No job runs before `accept-risk`, and no completed tick runs again after the redrive |
| `salvage-scrambles-order` | The key's order holds after the redrive. The kept result is lost, as the manual now says, and its job does not run again. The original wanted it kept or counted as dropped |
| `returning-disk-is-erased` | None of the 155 jobs waits before the redrive, and all do after it |
| `merge-keeps-earlier-stage` | A merge changes none of the 90 jobs that the cluster has, and each runs once |
| `resumed-restore-skips-missing-jobs` | A merge is refused, and the same `restore` again brings all 3,000 jobs |
| `python-stalls-after-a-restart` | The client now stays with a node that is back, so the original cannot be set up. After each of three rolling restarts an enqueue is saved in 3 s. The slowest took 0.27 |
| `drifting-clock` | The warning, in its new words |
| `zone-lost-in-a-move`, `cron-unlike-unix` | [As for 0.3.0](closing-checks.md#earlier-reproductions) |
| `sqs-differs-in-unlisted-ways` | A late extension gets the error that the manual lists |
