# What monitoring says when it does not know

**The problem.** An independent, model-run test of the dashboard found seven wrong answers, another found a false outage in `status`, and seven earlier fixes had each left a corner. Most had one cause: an answer that did not arrive, or did not fit a bound, was replaced by a guess.

**The rule.** Give the right answer where that is cheap. Otherwise say that it is unknown or partial.

## The false outage

With one node cut off, `status` sometimes said "0 of 3 nodes ready". The client learns the map from its seed and then asks any member, and the one that is cut off truthfully finds all others silent.

| Option | Verdict |
|---|---|
| A node that is cut off refuses | In a real outage every node is cut off, and `status` would say nothing |
| Ask only the seed | The seed may be that node |
| If half the nodes or more are silent, ask up to three of those, and keep the widest answer | Chosen, as `SecondOpinion`. Where they drop packets, the first such answer takes 4 s longer |

`CutOffTest.aClientThatReachesTheMajorityGetsItsStatisticsWhicheverNodeIsCutOff` failed before. On real nodes, 120 runs of `status` then reported the two that served.

## "No workers" beside running jobs

The report was of a steady slow type, on one Python worker of 8 slots, with another cause in 29 of 107 readings. Our first guess was the pauses between a full worker's polls. It was wrong: on calm cores, at two rates above the worker's capacity, every reading after the first 2.4 s said `slow_handlers`.

Stopping the dispatcher's node for 0.9 s, as a starved machine does, showed it. That gives no proof that the first report had no further cause.

- The standby then has the jobs and not the poller. The sum took the cause of the dispatcher with more jobs. Now one that sees workers outweighs one that sees none.
- A silent dispatcher read as `none`, or with a backlog over 5 s old as `no_workers`. The map says which node should dispatch the queue, so it is now `unknown` exactly when that one is silent, and the 5 s are gone.

| Readings in 100 s, with three such stops | `no_workers` | `none` beside a backlog |
|---|---|---|
| 18d105af | 2 | 2 |
| fb6db0da | 0 | 3, each while a shard was missing. Those are now `unknown` too |

A stall that ends a lease which was not yet on record leaves no trace of a full poller. It reads `no_workers`, with nothing running, until it polls again. For the first two seconds of a slowdown no job has come back, and the type reads `hung`.

## A poller that is full, or dead

The two send the same: nothing. `workers_busy` was wrong for one and `no_workers` for the other, so there is now `workers_silent`. It holds once pollers are silent for 5 s beyond twice the usual run, and where only an earlier dispatcher's leases speak for a worker.

Two exact signs were weighed on paper. A poll that is hung up tells only of a worker with a free slot. A mark on each inherited lease would tell only of Java workers. If a dead poller's type is known to be quick, it reads `hung`, whose advice now names that case.

## The history and the page

| Fault | Fix |
|---|---|
| Two sightings minutes apart were one spell | A spell ends after 35 s without one. A count of sightings was rejected, as parts are merged any number of times |
| A slowdown dated from an older job behind an order key | The history records `order_keys`, which never explains a later trouble |
| Refusals took the headline from their cause | A full disk gives way to the incident whose types hold most bytes. Samples tell a queue's quota from the disk's |
| Relapses counted as more types | Types are counted |
| A countdown while long jobs piled up | Slow types no longer go by their queue. That alone missed types that were always long, so the queue's growth is also weighed by run time |

Ten new browser tests fail on 0.4.0's page.

## What earlier fixes had left

| Entry | Now |
|---|---|
| [Dry redrive](bugs/dry-redrive-beside-deletion.md) | Past the cursor's bound it is refused, but only if a dead letter changes meanwhile. Refusing at the bound would have failed counts that are right. Counting an ID at its last letter only turns the error round |
| [Drained queue](bugs/sqs-drained-queue-vanishes.md) | `GetQueueUrl` finds only what is on record, and its error claims no more. An error of its own would have stopped frameworks from creating the queue |
| [Strays](bugs/stats-count-strays.md) | Still an old total on a hung disk, since only the disk says which side of the split a finished job was on. Statistics, `status` and the page all say so. A 503 was rejected: it would fail callers when they most need figures, and too high a total cannot pass for an empty queue |
| [Blocked and delayed](bugs/lowered-fifo-delay-holds-group.md) | No change of code. The manual defines `blocked` to include jobs that are not due |
| [Ages of blocked jobs](bugs/ordered-backlog-shows-no-age.md) | Each pass also finds the first 256 types that only the index knows. The others' ages are marked as unknown. The cost was not measured |
| [Cause after a restart](bugs/restart-hides-slow-cause.md) | The history's samples are corrected too, and a node with no copy yet says `unknown`. The new test then failed for a reason that we had not seen: a job from before the restart ended 27 ms into its rerun, and passed for a recovery |
| [Old history](bugs/returning-node-gives-old-history.md) | It was already marked `partial`. The page now says so |

## A later check

An independent, model-run test cut one real node off, with its dashboard open. The page reported an outage of every shard, as it can ask only its own node. It now says first that the others may be serving, and so does the 503 of `/v1/stats`.
With one link cut, every node's page said "3 shards: no leader", which was one follower's view. It now names that node. The metrics had no sign of counts that lag, and now have a gauge.
