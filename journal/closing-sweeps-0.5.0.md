# The sweeps before 0.5.0

Fresh seeds ran at idle priority beside other work. The aims are 30,000 seeds and 100,000 scripts, and the first is not met.

| Commit | What | Failed |
|---|---|---|
| 078c51e7 | 10,000 simulator seeds from 810000000 | 6 |
| a372317d | 4,293 from 820000000 | 7 |
| 971b4aec | 100,000 model scripts from 62809091170; 122 were judged only in part, and all 1,830 pairs of features met | 0 |

None ran on a commit with [room](room.md) or [the standby](standby.md). No failure shows a lost job, but for the purge below.

| Seeds | What they show |
|---|---|
| 810000019, 810000054, 810002574, 810002727, 810004288, 820000842, 820001065, 820002251, 820003138 | A job was not offered within a second. Each has a dispatcher of 64 KB, like the seeds of [workers that do not fit](bugs/workers-beyond-memory-take-turns.md). That this is their cause is inferred, and not traced |
| 820003185, 820004171 | The model refused an answer. In the first a poll got nothing, at a dispatcher of 128 KB. Neither is traced |
| 810001406 | All three log nodes were paused with their clocks. One dated a job 344 ms too early as it woke, and a purge by time, which was sent in the same moment as that job, took it. The early date is a [stated limit](../docs/reference/guarantees.md#limits), which the model does not allow for |
| 820002655 | An enqueue was refused with 0.6 of 6.3 MB live, after five damaged indexes. Copies that were set aside may have filled the quota. Not traced |
