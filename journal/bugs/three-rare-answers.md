# Three wrong answers in one long run of the model

**Found by** the reference model, in some 70,000 fresh scripts at 5700c669. They came too late to be fixed, and the two in this table have no test. On that commit `rigs/model/run --seed N --count 1` replays each.

| Seed | How it shows | What the trace says |
|---|---|---|
| 507482921478 | A completed job's record has no result | `keep_finished_ms` was being set. The dispatcher did not have it yet and dropped the result, and the shard had it and kept the record |
| 507482896330 | A running job is shown as `delayed` | Not traced. The look-up, the job's start and a delayed `run_again` fell in one millisecond |

The third is that [a new concurrency can miss a removed job](new-limit-misses-removed-job.md).
