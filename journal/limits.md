# Limits that hold through a failover

A `concurrency` of 5 let 10 jobs of 8 s run once their dispatcher was killed. The count lived in that dispatcher's memory, and its successor began at zero.
A queue that moved had the same fault for a moment. A wide queue had permits, from a dispatcher that won an election of its own ([before](wide-queues.md#limits)).

Two things are needed: one issuer at a time, and a count of what runs that outlives any node. The shards already have leaders, and leases in their logs.

## Who counts

These were weighed on paper, and only the last was built.

| Option | Against it |
|---|---|
| Wait out the longest lease after a loss | A renewed lease lasts 12 hours |
| Everyone reports, and a new issuer listens for a while | A shard that takes longer than that to elect a leader is not heard. That is a condition on the promise |
| One shard logs each slot, with its lease | Two commits in a row before each job, and new state for checkpoints, catch-up and splits |
| Each shard holds a logged part of the limit | A limit of 5 among 32 shards moves a part for nearly every job |
| The issuer keeps nothing. On any doubt it counts the leases in every shard, and fences out older permits | A count needs a leader for every shard, or [a horizon](#a-shard-without-a-majority) |

A lost dispatcher, a new issuer, a split and a cancelled job all take that one path, so no timeout decides anything but when to count.
A permit for concurrency needs no expiry at all: a stale one yields a lease that no shard will record. `Mandates` went, and with it the empty request that stood for a vote.
A rate has no such fence, so starts are sent only after a commit has shown that the issuer still leads.

## Who records the lease

The plan was for the dispatcher to record a lease and then deliver the job. But a dispatcher that dies between the two leaves a lease that no worker knows of. It holds its slot for 30 s and
then costs an attempt. For jobs of a millisecond most slots are in that state at any moment. Curing that took a provisional status, a shorter first lease and a grace after elections.

Instead the job is delivered at once, and the client extends the lease before it starts the handler. That is an ordinary outcome, which already has a final answer through any failover:
`ok`, and the job runs, or `stale`, and nobody recorded it. No stored format changed, nor did the relay. It costs a limited job one round trip and one commit.

That shows for short jobs, as the slot is taken meanwhile. Three nodes and one Java worker ran jobs that sleep 10 ms, on a machine with a load of about 100 on its 32 cores. Two alternating runs gave these rates:

| Jobs a second | At ff5f4c3 | At b1299dac |
|---|---|---|
| `concurrency` 5 | 414, 408 | 229, 237 |
| `concurrency` 100 | 7,702, 8,014 | 3,712, 3,739 |

So each job waited some 10 to 14 ms more there. Recording the next job's lease ahead of time would hide that, but the recorded leases would then outnumber the limit, and a count could not tell which of them run.

In `LimitFailoverTest`, where work takes no time, a node that stands still stops a limited type for up to 0.7 s.

## A shard without a majority

A count needed every shard, so one shard without a majority stopped every limited job in the cluster. On seven nodes, two dead ones were enough.

No design can avoid that altogether. Take a limit of 1 and two healthy shards that cannot reach each other, each with workers. A job on one side may run for ever, so the other may never start one.
One side has to win, and the loser has to know it without being told. That takes a majority and a clock, and the only clock that a limit already trusts is the end of a lease.

| Option | Against it |
|---|---|
| Keep the present epoch going, and count again only when all can answer | It fails if the issuer or the dispatcher died too, or the queue was idle. A limit of 1 stops whenever its slot was in the lost shard |
| Cap each shard's part, and reserve a silent one's | It does nothing for a limit of 1, and holds jobs back in good times |
| Let the control group write a shard off | Shards would need its leave to renew a lease, so limited jobs would stop while it is down |
| Wait for the policy's `lease_ms` | A worker may ask for hours, and a shard that is only cut off goes on renewing |
| **Log a horizon at most shards, and record no lease past it** | Renewals now need most shards, and each logs a small record every 5 s for a queue with limited jobs |

It is Paxos on one number. A count is the first phase: each shard logs the epoch, and tells its horizon. Raising the horizon is the second, and only a shard that was counted in that epoch is allowed the result.
Any later count that reaches most hashes therefore sees it. Because epochs are now logged and ordered, any shard can issue, and dispatchers turn to the next one after 2 s of silence. The home shard takes over again when it can.
Majorities are of hashes, not of shards, so that a split changes none. The record goes to the child with its range.

- A horizon names the hashes that it left out. Otherwise renewals in healthy shards would keep pushing it on, and each later count would wait a whole lease again.
- A dispatcher may extend a lease whose recorded end has passed. That is refused if the shard's horizon has lapsed since, as the slot may be another job's.
- A lease of 12 hours makes the horizon 12 hours. [Lowering it](bugs/horizon-outlasts-its-lease.md) needs every shard's word.
- Starts leave no record that a stand-in could fence, so for a rate the horizon serves as the issuer's own lease. A home shard that has never been stood in for does not wait for a silent one, which cannot have issued.

## Wrong guesses

- A count skipped the spill files where the shard's tallies showed no spilled lease. Those tallies then became a cache, and 11 seeds of some tens of thousands passed a limit.
- A dispatcher gave a slot back when a shard refused to record a lease, since its worker would not start it. But a split has leases recorded a second time, and refuses that for jobs that run.
  The simulator found 3 jobs under a limit of 2, in about one seed of a thousand. Now such a slot is freed only by the next count.
- Starts that dispatchers held were not counted against the issuer's bucket, so a failover let 27 jobs start in a second under a rate of 20.
- Types were to take turns in the order in which they came to wait. But all are woken together, the first takes everything, and they come back in the same order.
  Two types split a rate 1,596 to about 400. They now wait in order of their last start. On three dispatchers the split is still 1,197 to about 800.
- A type under two limits must get both at one dispatcher, so all limits were to favour the same dispatcher in a turn. Then one dispatcher had every type's own slot and only half of the shared ones,
  and 3 jobs ran under a limit of 4. Now each limit draws its own order, and a type asks for the shared limit only once it has its own.
