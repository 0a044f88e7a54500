# A reference model for a job

**The problem.** Each pass of testing before 18101d19 found about 40 new bugs, and the rate never fell. Many lay where two features meet. The simulator could not find those, as its `Kind` gives most features a type of their own.

**The choice.** A [model](../docs/internals/model.md) of the manual, in a module with no dependency, judges a recorded history in which each call is an interval. So one model serves simulated time, storms and real sockets.

| Option | Why not |
|---|---|
| Predict one reply for each call, in step with the product | It cannot judge calls that overlap, nor any in real time. Not built |
| One set of states for all IDs together | Their uncertainties would multiply. Only counts and limits span IDs, so counts are summed as ranges, and limits are checked from the leases alone. Not built |
| Draw every step independently | Most outcomes found no lease. After 3,000 scripts one of 1,176 pairs had still not met. With a verb mostly drawn after the one that prepares it, all met within 1,000 |
| Three nodes for every script | 90% of the time is the nodes', a third of it their ticks, and 5% the model's. Five scripts in eight now have one node, which also puts all IDs in one shard |
| A fixed 1,500 scripts in the tests | Up to 213 s on four busy cores, and a rare pair could go unmet by chance. The run now stops once all have met, which took 475 to 684 scripts |

Runs of 20,000 scripts took 111 s and 142 s on twelve shared cores. The rules came to about 1,700 lines, where 600 were hoped for, and have since grown to 2,600.

## What it found

| Bug | Test |
|---|---|
| A `concurrency` was passed, if it was set in a job's first second and that job was then removed | `young-job-frees-new-limit.txt` |
| A limited job that never started was charged an attempt, if its lease ran out while it was being recorded | `UnrecordedLeaseTest` |
| A new payload started after its expiry, which counted from the delay of the one that it replaced | `payload-inherits-later-expiry.txt` |
| A job that a poll gave back unseen counted as begun, so a later expiry passed it by | `ExpiryTest.butNotOneThatItsClientGaveBackUnseen` |
| After a restore, a second new payload started while the old lease still had time | `restored-rerun-forgets-lease.txt` |
| A dry run of a redrive counted one ID twice | `dry-redrive-counts-id-twice.txt` |
| A look-up showed a running job as `delayed` or `waiting` | `running-job-shown-delayed.txt`, `failing-job-shown-waiting.txt` |
| A poll came back empty at once when its jobs' leases could not be recorded | `poll-ends-early.txt` |
| [A node that started with its clock ahead dropped its finished jobs](bugs/fast-clock-drops-finished-jobs.md) | `ClusterTimeTest` |
| [SQS did not find a drained queue for its first two seconds](bugs/sqs-drained-queue-vanishes.md) | `UsedQueuesTest` |

Where the manual was silent or too broad, and the product sensible, the manual gained a sentence:

- A change of `remember_ms` applies to dead letters that exist, though not to completed jobs.
- A wait that an outdated run asks for is a snooze.
- A lease that is not yet recorded counts as never given, after a dispatcher's loss or in a backup.
- A change of limits makes the issuer count again, which holds a rate of 1 back for a second.

Seen, and left as they are:

- One job that failed after 2.5 s backed its type off to one job at a time, for as long as another ran. That has [since been fixed](bugs/lone-poller-is-refused.md).
- An SQS send that was answered as a duplicate can still make its one message, if an earlier try was held up until the ID was free.
- A cancel frees an ID from a dead letter's `remember_ms` only until the next job with that ID has finished.
- Under slow reads, a cancel of a spilled job sometimes ended as unknown with no fault, and a listing showed a dead letter that was being deleted as damaged. Both are fixed. A read took the slot tables when its task began, by when a checkpoint could have dropped the job's. It now takes them when it is asked for. Making the checkpoint wait for the reads was not tried, as it would slow every one.
- A bulk call sometimes takes 500 ms. We blamed the small disks, but a new leader waits that long before it gives a bound, to allow for clocks.

## Old bugs put back

Each is a patch in `simulator/mutants/`. The seed is the first from 0 that failed, in a run of at most 3,000. The second run, at 6eebea5b, had a far wider grammar, which draws other scripts.

| Bug | At first | At 6eebea5b |
|---|---|---|
| `lookup-during-redrive` | 6 | 7,064, in a longer run from seed 1,800 |
| `lone-node-restart-reruns-jobs` | 7 | 57 |
| `purge-by-time-takes-newer` | 15 | 34 |
| `run-again-keeps-old-delay` | 24 | 6 |
| `replaced-payload-still-starts` | 150 | Missed. We did not find out why |
| `started-job-expires` | 178 | 106 |
| `retry-now-ends-snooze` | 198 | 321 |
| `rerun-restarts-expiry` | 341 | 374 |
| `cancelled-job-frees-its-slot` | 401 | 182 |
| `cancel-leaves-id-held`, `purge-leaves-id-held` | 472 | 2,323 |
| `repeated-step-counts-too-few` | 1,172 | 107 |
| `restore-runs-rerun-early` | 1,316 | 689 |
| `restore-restarts-expiry` | 1,946 | 161 |
| `extend-shortens-after-failover` | 1,345. It was missed until the model checked the time that a look-up shows | 1,687 |
| `late-limit-misses-leases` | Missed, so it has no patch. It probably needs too long a chain: one type limited and busy, another's lease outliving its dispatcher, and then a limit on that type too | |

For a time we thought that the model had gone blind to `lookup-during-redrive`. Its rules had not: the look-up must fall within the millisecond or two of one commit, and seed 6 was luck. `look-during-redrive.txt` now aims at that moment in every run of the tests.

With shards made to recognise no resend, 50 scripts through the proxy failed for each of the three clients. With SQS retries made to go unrecognised, 50 did not. That needs a message to be deleted between two tries at one send.

## Wrong guesses

- A bulk call is one step for each ID. It is not: it can meet an ID twice, and two scans can pass each other among one ID's dead letters.
- Statistics show some moment of the last second. They can count a finished job beside its successor, so they are judged only at rest.
- A job that ends at once need not be counted against its limit. That hid a passed limit, which showed only when a new script failed to fail.
- An empty poll needs a pause or a limit to explain it. The slot policy's reserve is a reason too, while the type has a job running.

## Workers

A worker renews its leases by itself, and no history shows that. So a `work` step starts a worker of one slot that stops at its first job, and the model takes it for a poll whose lease cannot end before its handler does, unless the cluster is upset.
That needed 50 lines of rules. A worker that goes on taking jobs would need offers that belong to no call, and was not built.

| Planted bug | First seed |
|---|---|
| `stopping-worker-stops-renewing` | 10 |
| `worker-hides-start` | 1,651 |
| `lower-priority-goes-first`, for the rule of priorities that came with them | 394 |

- All pairs then took 1,775 scripts to meet, up from 836. A quick run now passes over scripts in which no new pair can meet, and took 681 and 866.
- At first a Node.js or Python worker that got no job counted as an unknown answer, and 3 of 16 scripts had too many states. The proxy had been swallowing the half-close with which they end a poll. With that passed on, none has.
- A second worker got no job for a second, in 2 of 25,000 scripts. That is the reserve: two workers of one slot are a pool of two. Our first rule let any busy worker excuse this, and a review narrowed it to those of the same pool.

## In the simulator

Each run also plays about five scripts amid its faults. In 400 seeds none failed, and 22 of 1,866 had too many states to be judged to the end.

`Kind` was to go once the model checked all that its audits do. To see whether it does, we gave 3,000 scripts, with no storm, each planted bug of the features that `Kind` keeps apart.

| Feature | Planted bug | First seed |
|---|---|---|
| Expiry | `expired-job-starts` | 16 |
| New payloads | `outdated-run-finishes-job` | 1 |
| | `replaced-payload-still-starts` | Missed |
| IDs | `id-shared-by-queues` | 129 |
| Long leases | `long-lease-not-kept` | 3 |
| Limits | `limited-job-starts-unrecorded`, `inherited-leases-not-counted` | 27, 182 |
| | `lease-past-horizon` | Missed |
| Lost leases | `lone-loss-spared` | 284 |
| | `shared-loss-charged` | Missed, as the model allows both |

Real bugs said the same. 25,000 scripts passed on a build with [an old payload that started](bugs/replaced-payload-awaits-credit.md) and [a leader that stopped](bugs/rescan-leaves-stale-turn.md). The kinds for new payloads and for expiry found those, as both need hundreds of jobs at once.
So `Kind` stays, whole. The scripts make features meet, and the kinds put each under load.

## Scripts run

Each row has fresh seeds. A script costs 0.04 to 0.05 s of a core.

| Commit | Scripts | Judged only in part | Failed |
|---|---|---|---|
| Just before b00e4a3e | 25,000 | 47 | 3: two for the workers' reserve, and [a dry redrive](bugs/dry-redrive-beside-deletion.md) |
| 888079c9 | 25,000 | 46 | 2: that dry redrive (845618330729), and an ID whose dead letter aged out during a backup and was not remembered (845618321350). The manual now says that this can happen |
| 5700c669 | Over 70,000, and then stopped for a newer commit | Not known | 5: [four wrong answers](bugs/three-rare-answers.md), and a wait that is probably the reserve after a failover (507482954823) |
| 89e891f8 | 100,000 from 343345771972 | 179 | None. All 1,830 pairs met |

The last row was lucky. The seven seeds of the two rows above it all still fail at 89e891f8, so about one script in 30,000 does. The fix in 0b04fe73 came after these runs.
