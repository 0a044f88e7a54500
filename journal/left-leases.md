# Telling a dispatcher of leases that it does not hold

After a failover the list of workers lacked every job that had outlived its dispatcher. And a hung type [took the pollers](bugs/restart-gives-reserve-to-hung-type.md) that had been kept free, since one that hangs sends no poll.

## Who tells

| Option | Against it |
|---|---|
| List what Java workers already say | They tell the standby while the first dispatcher still lives, so each long job would count twice. Pollers say nothing |
| Send each type's count of leased jobs | It includes expired leases that wait behind a backlog, and SQS's messages in flight |
| Store the worker with each lease | Exact, but it makes every long lease's status larger, for a listing |
| **The relay notes each lease as it is left behind, and sends counts by type** | It does not know whose they are |

The shards' counts are the total. Java workers' own words divide it, so no job counts twice. The rest is listed under a worker with no name, and adopted by the queue's pollers.
Where a queue has several dispatchers, a Java worker may have gone to another one than its jobs' shards, and those jobs are then listed with no name too.
The notes take up to a quarter as much memory as the relay's lanes, and a sixteenth of the dispatcher's. Leases past that are left out.

## What the pollers' pool makes of them

The test has 32 pollers, of which 30 hang.

| Tried | Result |
|---|---|
| Adopt the jobs, as for Java workers | Both spare pollers hang. They came 10 s apart, and each seemed to be the only one |
| Also wait half a second for polls to gather | The same. And where two did come together, a sixteenth of two slots is none |
| Count adopted jobs in the pool's size | Not built. A lone poller would be refused for as long as a dead fleet's leases last |
| **Also keep a sixteenth of polls and adopted jobs from those types, but always fewer than were seen side by side. A dispatcher that loses a queue sends its polls on at once** | One poller stays free, and a lone one waits half a second at most |

**Tests.** `InheritedHangTest` and `MovedHangTest`.
