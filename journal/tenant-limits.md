# Finding a tenant, and holding it back

## The problem

A trial as a chat service's back end could neither see which customer flooded a queue, nor cap it. A limiter in the handler cost 15,170 snoozes for 757 jobs, and the dashboard's list of waiting jobs began with 301 rows of a small tenant.
[Turns](tenants.md) only change the order, and keep nothing for a tenant. A limit needs three more things: permits, a place where held jobs wait unread, and a way for the others to pass them.

## Where held jobs wait

Only the last was built. The others were dropped on paper.

| Option | Why not, or why |
|---|---|
| Give the job a type of its own as it is saved | The backlog that the limit is for has been saved already. Rewriting it costs what the incident can least afford |
| Snooze held jobs at the dispatcher | A status row and a commit for each, again and again |
| Let each shard take permits, and send only what they allow | Jobs then wait for workers at the dispatcher, and start in a bunch. A concurrency would also need a second kind of fence |
| A second line and its own pulls inside each type's record | All of `Backlog`, `Prefetcher` and `Throttle` once more |
| **A lane for the pair of tenant and type, at the shard and at the dispatcher** | A lane is already what is held, pulled, paused and given permits. The tenant's limit is one more gate, before the type's |

Nothing moves on disk. The type's common lane is still the only one that *finds* jobs. When its cursor or its turns meet a limited tenant's job, it hands that over, which only rewinds the tenant's cursor.
So a new leader lists no tenants, a limit can come or go at any moment, and two lanes that both find a job are kept apart by `InFlight`, as two reads always were.

- The turns mark a limited tenant's whole run in each spill at once. Its lane then starts without waiting for the cursors, and the next walk skips it.
- A pull that has handed over 64 jobs ends. Otherwise it would read through millions before it gave another tenant its turn, and would have their payloads fetched.
- Jobs that are not due yet stay with the common lane, so 10,000 tenants do not each wake for the others' delayed jobs.

A tenant's settings are a policy under the empty type. That gave merging, rights, stale edits, confirmation, backups and restores with almost no code. A table of its own in the map would have needed each again.
The name has an advisory extension, so 0.4.0's producers read it as the policy of a type that no job has.

**A lease from before the limit** belongs to the common record, and the shard may not know of it yet. `EarlierSlot` counts it at the tenant's gate until a count has covered it.

**A wrong guess: that tenants' records could share the types' room.** The fifth simulated seed starved a poller of another queue. Limited tenants had filled the 64 KB dispatcher, and a type with a long lease was told to leave, which [stops it for 5 s](../README.md#known-issues).
They now have a tenth of dispatch memory to themselves, and push out only one another. That is about 1,400 bytes each, so 10,000 want 140 MB of dispatch memory. With less they take turns, and are asked for again once a second.

**No default cap.** It would give every tenant with a waiting job a lane, a record and a bucket at the issuer. With a million tenants that is over 2 GB, so it does not fit this mechanism.

## Counting

| Option | Why not, or why |
|---|---|
| A sketch that each enqueue and finish updates | Every job pays, a failover must rebuild it, and one for each of 4,000 types is large |
| Add up the runs in the spills' tables of tenants | With a million tenants that is a row a job, and it says nothing of jobs with a status |
| **Count when asked: every hot job, and at most 512 rows of slots** | Enqueues pay nothing, and a small backlog is exact. A row has 128 consecutive jobs of one lane, so a rare type is not lost among the others |

A shard at first left out tenants with no job waiting there, so their failing jobs were missing from sums that were marked exact. The browser test showed it in one run of two, as generated IDs keep to one shard.
Shards know tenants by number, so each reads one job's record for each tenant that it names.

## Measured

[This program](TenantLimitsMeasure.java), at efd5d11df, against `dev --nodes 1` with its data in memory. The node and the client shared three cores of a busy machine, so the times are upper bounds. One run each, unless it says otherwise.

| What | Result |
|---|---|
| The largest tenants of 1,000 jobs, three calls | 162 (the first), 11 and 15 ms. Exact |
| Of 3 million jobs, 1.2 million of them spread over a million names | 112, 76 and 72 ms. 1,485,100 for 1,500,000, and 303,056 for 300,000. A tenant with a job or two showed as 92 |
| Listing the failing jobs among those, of which there were none | 124 ms |
| Pausing the tenant with 1.5 million | 121 ms. None of its jobs ran while the other 1.5 million drained, in 35 s |
| The node's CPU 15 s later; once it was empty | 0.062; 0.027 cores. The difference was not traced |
| 200 fresh jobs beside the held ones | Waited 1.9 ms, and 10 at most |
| That tenant at a rate of 500 | 462 a second, for 0.23 cores |
| Freed | Drained in 11.5 s |
| Setting 10,000 limits, 100 at a time; one more change; listing them | 13.8 s; 39 ms; 95 ms |
| 10,000 tenants at a rate of 1, with 50 jobs each | 3,000, 3,800, 7,800 and 8,700 starts a second in the first four spans of 10 s, for 1.3 to 1.7 cores. A free tenant waited 34 to 54 ms, and 375 at most |

**Jobs with no limit.** Server CPU a job, to fill and drain 500,000 jobs of 1,000 tenants, in the second of two rounds. The three took turns.

| µs a job | 1 | 2 | 3 |
|---|---|---|---|
| ce7fdae1d, before | 36.7 | 37.7 | 41.0 |
| efd5d11df | 38.5 | 38.5 | 43.9 |
| The same, with another tenant of the queue limited | 34.8 | 45.3 | 41.0 |

The second row is 2 to 7% higher in each round. But the third does more work than the second and was lower twice, so these runs cannot resolve less than a tenth. By the code, such a job costs a few tests of an empty map, and two look-ups in a queue that limits anyone. It has not been timed on an idle machine.

## Room for a pause

529 SQS queues with access policies of 6 KB filled the map, and a pause was then refused. The last 256 KiB now go only to changes that hold jobs back, and the last 64 KiB only to pauses. Long attributes that have no effect are kept deflated.

## What is left

- A limited tenant's jobs get a type's share of short workers, and not a tenant's turn.
- A tenant's lane reads past the other tenants' due delayed jobs and retries between its own, as the index has those by time alone. Many limited tenants in one deep backlog of them would each pay for that. It was not measured.
- Why 10,000 tenants took 30 s to near their rates was not traced.
- No test reaches the bound of 40,000 lanes in a shard, past which they are forgotten and found again.
