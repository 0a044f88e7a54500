# What start leases, steady time and ordered extensions cost the main job

These fixes touch the path of a job: [start leases](start-lease.md), [the wait for peers' clocks](steady-cluster-time.md) and the revisions of leases. They were timed together, not one by one.

`./tidewater bench workloads/brownout-short.json` ran on an idle 32-core machine, with the two builds in turn. No run lost a job or ran one twice.

| | Limit | 18d105af | 3015d142 |
|---|---|---|---|
| Passed | | 2 of 3 | 1 of 3 |
| Enqueue p99, ms | 25 | **44**, 14, 13 | **26**, 20, 22 |
| Enqueue p99.9, ms | 100 | **115**, 23, 20 | **274**, 28, **101** |
| CPU a job, µs | | 156, 151, 140 | 151, 168, 168 |
| Seconds for which the machine's CPUs waited for the host | | 6, 20, 2 | 3, 50, 25 |

The median cost is 11% higher. The two dearer runs are also those that the host held up most, so three runs do not settle it, and nothing was traced.
The first suspect is the wait for peers' clocks: every failure and retry starts a round of questions, and holds up its dispatcher's later messages for a round trip.

## Under faults

An independent recorder of clients ran on three nodes for 120 s, through kills, pauses, graceful stops and cuts. No run lost a job. None had cores to spare, and each failed some rule.

| Build | Idle CPU | Saved | Offers over a second late | Slow look-ups | Other rules broken |
|---|---|---|---|---|---|
| 18d105af, 8 cores | 13% | 39,324 | 1 | 0 | Lower priorities' share, once |
| 718fbe7e, 8 cores | 12% | 41,408 | 6, of up to 1.2 s | 4, of up to 2.4 s | None |
| An earlier 0.5.0, 4 shared cores | 1% | 38,839 | 14 | 21 | Priorities three times, idle limits three times, one job run twice at once, and two young leases called stale |

In the last run the logs show a node that had just restarted losing a lead, and then being written off as a dispatcher, with those three leases from its last three seconds. The late offers and look-ups were not traced.
Far past capacity, at scale 0.7 on four cores, one run carried 4,010 jobs/s where 18d105af carried 4,540, and start leases lapsed 104 times.
