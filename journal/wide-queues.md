# One queue on several dispatchers

A job costs a dispatcher 1.2 to 1.6 us of its own time (`CostBenchmark`, 4,000 types, 3,000 workers, on a loaded machine), but it
shares a thread with the log and every delivery is a socket write. A queue that outgrows one node is split by shard. Jobs can then
wait at one dispatcher while a worker idles at another. Three cures were weighed on paper, and the third built.

- **Every worker subscribes everywhere.** Connections grow as workers times dispatchers, and each slot is booked many times over.
- **Jobs move to the workers.** Leases, outcomes and failover would each gain a hop and a second owner.
- **Workers move to the jobs.** A dispatcher whose jobs have waited 20 ms names their types to its peers, every 50 ms. A peer with
  idle workers for one of them sends over up to a quarter. For a type with no worker at all it also sends a busy one, after a turn
  of 400 ms. The messages carry no state that has to arrive, and there are none while all keep up.

In the model, brownout.json on three dispatchers waits no longer than on one (healthy p99 1 ms, worst type 4 ms against 8). A lone
worker among five dispatchers gets every job within a second. The cost is that a type which nobody handles is named for ever.

## Limits

Dividing a limit by the width fails for a concurrency of one, and wastes the shares of dispatchers that have no jobs. So the first
dispatcher issues permits for terms of 50 ms, and a request gives up the permits before it. The issuer is chosen by the map alone.
Choosing it by who seems alive would allow two issuers in a partition; as it is, a limited type in a wide queue stops while its
issuer is dead and not yet marked down. A new account grants nothing for 200 ms, so that it hears what already runs.
