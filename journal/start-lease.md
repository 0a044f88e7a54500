# A dispatcher's right to start jobs is a lease

## The problem

A dispatcher stopped starting a shard's jobs 600 ms after the last feed *arrived*. The shard counted from its write-off. Any delay lay between the two, and three bugs came of it:

- [Behind a lagging link](bugs/lagging-link-starts-purged-jobs.md), cancelled jobs started up to 2.9 s after their confirmation, in 3 runs of 3 on real processes.
- [Behind a firewall's resets](bugs/written-off-dispatcher-doubles-recorded-lease.md), the standby got the jobs after 250 ms while the first dispatcher went on for 600.
- A dispatcher that missed its write-off [counted a gone job as running](bugs/gone-job-counts-as-running.md).

Earlier patches had each covered a part: a wait of 700 ms for confirmations, a list of lapsing dispatchers, a wait for completions of jobs that might be doubled, and a false gap in the numbering at a write-off and at a resignation. All are gone.

## The choice

The dispatcher sends the time on its own clock, and may start jobs until a term after the time that comes back. [The architecture](../docs/internals/architecture.md#start-leases) has the rules.

**What stops a deposed leader from renewing?**

| Option | Verdict |
|---|---|
| Nothing | It renews while its successor gives the jobs away |
| Return a time only after a commit | A trial of 75 lines closed the first two bugs. But a waiting job costs ten commits a second, a round's first job waits for one, and disks that take a term to commit stop all starts for good |
| Raft's appends and heartbeats carry the leader's time, and followers return it | Chosen. It needs no disk and no wait: the relay only takes the age of that knowledge off the lease |

**What does a dispatcher do without a lease?** Only the last was built.

| Option | Verdict |
|---|---|
| End the round | It forgets every backlog, and needs a commit to go on |
| Check each job as it starts | A cost for each job, and one shard's jobs block the others' in a type's line |
| Set the jobs aside | They would fill the buffer where no eviction reaches them |
| Return the buffered jobs, and hold back pulls | Chosen. It is the eviction that exists, and one comparison a flush |

**The term** is 800 ms: the silence that ends a round anyway, and a heartbeat each way. The trial's was a second.

## From when a successor counts

At first it counted from its own election, so a kill cost the election, perhaps a second one for the deputy, and then the whole term. It now counts from when the old leader was last followed.

Each replica keeps the latest time at which it took or made a leader's stamp (`LastFollowed`), and its vote says how long ago that was. The winner takes the latest among its voters.

- An old leader's lease counts from no later than a stamp that a majority has returned. One of that majority voted for the winner, and had taken the stamp before it voted.
- A vote's delay, or a pause of either clock, makes the bound later. The fortieth that the wait adds for clocks' rates covers the voter's too.
- A replica that has started or settled knows nothing of the past, and counts from then. So does one that takes a change of voters or a whole state, as two majorities then need not meet.

| The deputy trails, so another wins. Then | Verdict |
|---|---|
| The winner serves, and hands over at once | As it was. Its own stamps restart the count, and a shard's leader and issuer start twice |
| It keeps the shard until the lease is over | It may have both of the dead node's shards just when it is weakest. Rejected on paper |
| The deputy never trails | [Costs messages on every beat](seats.md#the-deputy-and-the-spare) |
| **It is a caretaker** | Built. It makes no stamp and is not announced to the shard. It brings the deputy up to date and hands over, or takes office if it cannot |

The winner also stands at once when the deputy asks with a shorter log, and not a heartbeat later. If the lost leader was not the preferred one, the preferred one is the heir.

`History` checks every term's bound against all earlier terms' stamps, in each of consensus's tests. It held on 1,000 fresh seeds of `RandomFaultsTest`, from 9,000. With the voters' times left out, 1 of that test's 150 seeds fails, which is a planted bug now.
Seed 9452 failed for another reason: a catch-up dropped the last copy of an owed payload.

## What the first design lacked

- **A write-off must be in the log before the jobs move.** Otherwise a successor finds one job running at the old dispatcher and buffered at the new, and confirms its completion while the second can start it.
- **Two dispatchers can still name one job** to a new leader, if a verdict was lost. So older jobs now wait until the opening's drops have been taken. With these two, no completion need wait.
- **A link that lags for longer than the term** would have stopped the queue for good, as the shard still hears the dispatcher. It now says that its leases come late, and is passed over after a second. A write-off would have run its young jobs twice.
- **A new leader's first jobs** came before its session with the standby had opened, and so waited with the older ones. `LatePushes` now sends them as soon as there is credit. Those of a type that the standby has asked to hold still wait.
- **A split's recall missed a session that had yet to open,** which kept its buffered jobs until the split lost patience.

A job that has been sent to a worker needs nothing new, as [workers check a late delivery](late-deliveries.md). Nor does a change of policy: a written-off session holds it up until it lapses, like any other.

## Measurements

| In simulated time | Before | Now |
|---|---|---|
| A killed dispatcher's jobs move | After 250 ms | Within 900 ms, or 1,100 if it led the shard |
| A silent one's cancels are confirmed | 700 ms after the write-off | With it |

On real processes, 0 of 140 cancelled jobs started behind the lagging link, and 15 cuts with resets doubled none. That is one run of each.

The simulator had no lagging link or reset, and held only the confirming dispatcher to a completion. With those and its new checks, the old code failed 1 of 240 storms from seed 3,000,000,000 (`LONG_LEASE_SURVIVES`, after resets), and the new code none.
That is a thin catch, so the two planted bugs name tests.

`brownout-short.json` ran with three nodes and the generator on four cores and a shared disk, once each. All runs were void or cut short, so they show only large effects.

| Scale | | 18d105af | Now |
|---|---|---|---|
| 0.2 | Server CPU a job | 296 µs | 296 µs |
| | Leases that ended with jobs buffered | | 0 |
| 0.7, several times what the cores carry | Jobs finished a second, in the first 40 s | 4,540 | 4,010 |
| | Leases that ended with jobs buffered | | 104 in 100 s, returning 94,000 jobs |

So starved threads do pay, by fetching jobs again. No dispatcher was passed over or written off. Most of those leases had been over for under 200 ms, so a longer term is the first thing to try if that matters.
