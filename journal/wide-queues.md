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

Since then one dispatcher decides for all, and the width follows other figures: see [placing-workers.md](placing-workers.md).

## A dispatcher that gave everything away

That rule was wrong, and the model had hidden it by never changing a queue's width. In one run of brownout.json in three, healthy types
waited 5 s in the database's recovery. That was when the rate passed the threshold, so the queue went from one dispatcher to two and then three.

The first guess was that a new dispatcher, with no history, took healthy types for slow ones. Widening the queue in the model gave a worst wait
of 204 ms, so that was not it. The per-second log then showed waits growing by a second a second, while completions fell by just one
dispatcher's share of healthy jobs: a dispatcher with no workers. A shard leaves an unranked dispatcher at once, but waits 2 s before it leaves
the standby. So for 2 s one dispatcher had no shard, was idle, and gave away a quarter of its workers every 50 ms. Its peers had backlogs, were
never idle, and gave back one worker, for the types that had none. With those 2 s added, the model waited 7.1 s and 13 s.

Closing the 2 s gap would have left the trap: a dispatcher that finishes its backlog first is idle too. So a hungry dispatcher now says how many
workers it has for each shard, and peers with more send a part of the difference, busy or not. Every shard has the same mix, so each dispatcher is then
a scale model of a single one. Idle workers still go beyond that, but not within a second of their own dispatcher's hunger, and half as many
slots as are running stay behind. The same two runs then waited 100 ms and 11 ms.

A new message would have been tidier, but a node of the last release closes the connection on one, and this is sent twenty times a second.
So the number replaced the last field of `Hunger`, where an older node takes it for a count of idle slots to send. It counts down from the largest
int. Counting up, an older node's few hundred buffered jobs read as almost no workers, and its upgraded peer gave it nearly all of its own.

## Idle workers

10,000 idle workers cost a drain nothing until it made the queue widen. Then a third of them dialled the new dispatcher at once. On separate machines the
load generator's kernel spent 20 s at 70% of its cores, the busy workers' own connections waited behind those, and 2 million jobs took 26 s in
place of 5. An idle worker now keeps its subscriptions until it gets a job, which made it 6.5 s. The rest is a dip of about a second, when
every worker is sent the new map. A random delay before moving would need the fleet's size, which a worker does not know.

That rule missed workers large enough to divide their slots ([below](#when-to-widen)), which is what `idle-workers.json` has. With everything on one 8-core machine its
drain fell to 3,000 and 11,000 jobs/s as the queue widened, and took 15.5 and 18.0 s, against 13.2 s beside 30 idle workers. They now stay too, which
made the dip shallower but did not reach the aim; [the figures](figures-at-ff5f4c3.md#idle-workers) are from after it.

## Limits

Dividing a limit by the width fails for a concurrency of one, and wastes the shares of dispatchers that have no jobs. So the first
dispatcher issues permits for terms of 50 ms, and a request gives up the permits before it. A new account grants nothing for 200 ms, so
that it hears what already runs.

At first the issuer was chosen by the map alone, so a limited type stopped for the 30 s that it takes to mark a dead node down. The ways out, on paper:

- **Whoever seems alive issues.** A partition makes two issuers, and twice the limit.
- **The control group moves the role sooner.** Limited types would then depend on it, and the same death may cost it an election.
- **A lease from the queue's dispatchers.** Built. The first or the second canvasses the others every 100 ms while permits are wanted. A majority lets it issue for 300 ms
  from the canvass, and a voter backs nobody else for 500 ms, which outlasts the last permit. Two nodes borrow a third as a witness.

Requests go to both candidates, so the second knows what runs when it takes over. It rests on clocks' rates, but only a limit does, never a job.
A node of the last release closes the connection on an unknown message, so a canvass is a request with no wants, and only a node that has sent one is
sent the new `Backing`. While the cluster's format is 1, the first counts peers that have never voted as its own, since they ask nobody else.
It used to do so in any format, so a first that was cut off before its first canvass issued beside the second: 12 jobs ran under a limit of 6.

`IssuerFailoverTest` pauses the issuer for 5 s. From a second later, and again from a second after its return, starts are over 90% of the rate. Through 40 random partitions on each
of eight seeds, a concurrency of 6 is never passed, and no second has over 1.2 times the rate. This was checked in the model only.

## When to widen

The first rule gave a queue a dispatcher for each 50,000 jobs a second. At 45,000 that meant one in calm, and a second and third in the
middle of each recovery. At 67,000 it meant two, one with twice the other's shards, and then three. Thousands of workers moved at the
worst moment, to a node whose dispatcher had never been compiled: in one run enqueues stalled for 700 ms. And while everything was
slow the starts fell, so the queue narrowed just before it needed the width again.

Now a queue widens at 30,000, takes all the nodes once it needs more than half, and counts its load as unchanged while jobs wait. With
every node active, a shard feeds its own, and the payload skips the network. Being wide at 45,000 jobs/s costs about 5 µs a job (95
against 91), as three dispatchers wake where one did.

The lower threshold exposed a worse case. Timing the Java client showed one worker of 4,000 slots falling from 95,000 jobs/s to 45,000 the
moment that its queue widened, with waits of 200 ms: it was being sent round three dispatchers in turn. "Every worker subscribes
everywhere" had been rejected for thousands of small workers, but it suits a large one. A worker with 16 slots or more for each
dispatcher now divides them among all. With 256 blocking producers of 5 KB jobs, delivery p99 went from 183 ms to 7.
