# Keeping what became of a job

**The problem.** A completed job and an unknown one gave the same 404. A record of each must have its own budget, and nothing may wait for its room.

| Where to keep it | Why not, or why |
|---|---|
| As a stand-in, like that of `remember_ms` | Catch-up, splits and backups would come free. But each takes rows of the index and lies in the jobs' spills, so its room returns only by compaction, for which enqueues wait |
| A RocksDB row each | Results of 64 KiB would be compacted again and again, and deleted rows free their room late |
| **Numbered records in tables that never change** | Chosen. Dropping the oldest is deleting a file. Catch-up and splits need one more cursor |

Only the last was built.

- **Each replica drops its own.** If the leader decided, a follower with less room would have to wait or overflow. The price is that a dropped record can reappear after a failover.
- **The budget is room that jobs leave free,** with a floor inside the reserve. A fixed share would have cost every cluster an eighth of its quota. `FinishedJobsTest` fills a quota with and without records.
- **Half-expired tables are rewritten.** If tables left only in order, one type's brief records would push out another's week-long ones.
- **A wait is no look-up.** A connection may have only four look-ups open, as their replies can be large. So `AwaitEnd` has a tiny reply, lasts a second, and is followed by a look-up by key.
- **A result that the dispatcher has no memory for goes to the shard,** and loses its worker's name. Unlike an error, it cannot be cut short.
- **The leader reads the job's record** for its ID, up to 256 in one read. Completions under `remember_ms` now share that, where each had a read of its own. The dispatcher could send the ID instead, and save the read. That was not tried.

## Figures

One run each, on a shared machine.

| Measure | Result |
|---|---|
| Servers' CPU a job at 15,000 jobs/s for 15 s, three cold nodes and the load on 6 cores | 201 µs without the policy, and 248 µs with it and results of 100 bytes. Both passed |
| Python on busy cores, median from enqueue to the awaited result | 45 ms for 20 bytes, and 46 ms for 64 KiB |
| The same, for a look-up alone | 11 ms for both |

Not measured: the cost to queues without the policy, other clients, and look-ups over a full budget of gigabytes.
