# Three wrong answers in one long run of the model

**Found by** the reference model, in some 70,000 fresh scripts at 5700c669. They came too late to be fixed, and none has a test. On that commit `rigs/model/run --seed N --count 1` replays each.

| Seed | How it shows | What the trace says |
|---|---|---|
| 507482884772 | A shared limit of 1 is passed | The limit was cleared, a job started and was cancelled, and the limit was set again, all within 15 ms. The issuer seems not to have counted again |
| 507482918733 | The same | A move by an older lease ended a spilled job 0.5 s into its next run, and the limit was set afterwards. That run's lease was never recorded. Without the spill and the split before it, a short script did not show this |
| 507482921478 | A completed job's record has no result | `keep_finished_ms` was being set. The dispatcher did not have it yet and dropped the result, and the shard had it and kept the record |
| 507482896330 | A running job is shown as `delayed` | Not traced. The look-up, the job's start and a delayed `run_again` fell in one millisecond |
