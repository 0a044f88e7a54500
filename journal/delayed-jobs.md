# What delayed jobs cost

Two questions were measured at 2bc0c13a3, on a shared machine and with one run of each. Nothing was changed, as neither has a single cause.

## One job in a hundred is delayed or retried

`brownout-short.json` with no slowdown, for 28 s at 31,500 jobs/s, was profiled with and without its delays and failures. The runs differ by a tenth even in code that they share, so only code that such jobs alone reach is counted.

| Work | µs for each job of the workload |
|---|---|
| Pulls' reads: a seek in the index (0.5), finding the record (0.3), reading it (0.6), and waking the thread | 2.1 |
| Spills, index writes and scrubbing, on every replica. Without such jobs hardly any lives long enough to be spilled | 1.7 |
| The log's loop: pulls, reviews of lanes, and statuses | About 2 |

Such a job is spilled, announced and pulled nearly alone, so it pays in full for steps that a backlog shares among hundreds.
Keeping it in memory through a spill if it is soon due would save the seek and the search, under 1% of a job's cost. Keeping its payload too, and pushing it, would save the first row and part of the last, and needs a budget of its own. Neither was built.

## Loading millions

One client sent jobs of 200 bytes flat out, delayed by one to seven days. Another sent 500 plain jobs a second. Three nodes had 2 GB each.

| The first client's jobs | Loaded in 60 s | The other's p99, for each 5 s |
|---|---|---|
| Plain | 8.5 million | 56 to 121 ms |
| Delayed | 5.9 million | 94 to 222 ms, but 516 and 767 at about four million |
| Delayed, with everything on six cores | 2.7 million | 132 to 287 ms |

An earlier build had shown 1.9 s. During the two bad spans the leaders logged that their logs were being written as fast as they could be. Whether the index's compactions or another program had the disk is not known.

Writing statuses to RocksDB takes a sixth of all CPU. A quarter of the log's loop goes to putting delayed jobs into their lane's sorted set and taking them out at the next spill.
Keeping far-off jobs unsorted would save that, but would sort them all in one pause if they stayed in memory until the first fell due. It was not built.
