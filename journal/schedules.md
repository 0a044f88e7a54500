# One job for each tick

The options were weighed on paper, and only the last was built.

| Option | Against it |
|---|---|
| The control group's leader enqueues, then notes the tick | Two logs, so a failover between the steps repeats the job once it has finished. IDs would have to be remembered for as long as an outage may last. Each tick would also send every client a new map |
| Each job, when it finishes, makes the next | A dead or purged job ends the schedule, and a slow one moves it |
| A schedule belongs to one shard | Its jobs' IDs would have to hash there, or look-ups would not find them |
| A tick belongs to the shard that owns its job's ID | Every leader works out every tick, and keeps a 32nd of them |

The last needs no message at all. The job and the note of its tick are one log entry, and schedules go on while the control group is down.
The notes ride with the shard's range of hashes, which checkpoints, catch-up and splits already carry.

One number a shard, "all ticks are done up to here", would have been smaller. But a shard that learns of a new schedule late may have passed its first tick already.
So there is one for each schedule, which is why there may be only 2,000.

A parent that has given away half its range makes no scheduled job until the child is in the map. Otherwise its notes could pass a tick that is now the child's, before the child copies them.

## Cron

cron-utils parses the expression and finds the next local time. It is given no time zone: what should happen at a change of offset is a decision, and is twenty lines in `CronTicks`.
The rule is that of Unix cron. `CronTicksTest` counts a year's ticks in zones that change at midnight, by half an hour and by two hours.
