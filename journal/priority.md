# Priority: a lane for each level

**The problem.** In a trial as a chat service's back end, a mention could not pass a backlog of its own type.

## Options

None of the losers was built. They were dropped on paper, for these reasons.

| Option | Why not, or why |
|---|---|
| Priority as the top bits of a tenant's number, served by [the tenants' walk](tenants.md) | One mechanism for both. But that walk is rationed, and priority should not lapse when the disk is busy |
| The relay mixes the levels within one pull | The dispatcher stays as it is. But a client's generated IDs bunch in one shard, and a shard with no high jobs answers with normal ones. A batch of high jobs would get a third of the starts on three shards |
| **A lane for each level, from the index to the dispatcher** | Chosen. Cursors, counts, due times, holds and pulls all work for a lane as they did for a type |

`TypeName` got a nullable level, so every map by name became a map by lane with no other change. The price is that a lane's name can leak to where a type's is meant.
Four places had to strip it: statistics, purge records, left leases and counters. The reference model, with priorities in its scripts, is what guards that.

## What the dispatcher needed

- **Lower lanes wait for a higher one's pull.** A first pull brings four jobs. Without the wait, a poll for 100 would get the first few of each level while hundreds of high jobs were in the log. The wait ends after 100 ms, so a silent shard cannot idle the workers.
- **Shares by passes.** Normal goes after 10 high starts, and low after 20 others. With all three backlogged, `TurnsTest` requires 165 to 185 of the first 200 starts to be high.

## Shared limits: a wrong guess

The first version ordered only the types that *waited* at the limit, and counted a type as wanting for 5 ms after it was woken. With pollers the limit is usually free before the next poll comes, so nobody waits at it, and the pool chose by fair share.

| 110 starts, one high type and five low ones | Low starts at concurrency 1 | At 4 |
|---|---|---|
| By who waits | 0 | 45 |
| By who has a job and a free worker (`Contest`) | 3 to 10, as the test requires | The same |

A pool may hold back the type whose turn it is, as when it hangs. So a level that leaves its turn unused for 20 ms is passed over until it next starts a job.

## Measured

`workloads/tenants.json` with a node killed at 25 s, on six shared cores, one run: behind a flood of 200,000 low jobs, high jobs waited 101 ms at p99 and normal ones 116 ms. The low ones had the other 72% of the starts.
