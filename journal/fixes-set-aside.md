# Open bugs whose fixes are set aside

The commits from 84eb874e to 9099c776 mend most of the bugs below, each with a test and a journal entry. e28356e5 takes them out again, because they have not passed the full tests together. Until they return, these bugs have no test in the project.
Independent, model-run tests and simulator seeds found them.

| Kind | Bugs |
|---|---|
| Lost data | With one copy, a passing read error in a salvage gives up an intact index. A Java handler behind a plain `Executor` completes its job when that is shut down. A merge skips jobs that were purged after a partial restore |
| Wrong answers | A replaced payload, or a job whose completion was confirmed, can still start. A good job is charged when its worker dies silently or a cancelled job crashes it. A restore moves expiries. A merge lifts a pause. `retry-now` ends snoozes. An SQS message can be moved twice. `ListQueues` omits queues past some 50,000 types. A slow answer at a start sets a clock back. A batch can pass a queue's quota |
| Crashes | Some 230,000 short-lived Node.js or Python clients in five minutes run 512 MB nodes out of heap, at each restart too. So can a mass expiry, or a replica on a full disk |
| Hangs and refusals | A split does not end while jobs keep failing. A damaged job stops the only survivor of a shard. Enqueues do not resume under a lowered quota. A queue is refused before its quota. Snoozes back a healthy type off. A late `concurrency` counts jobs twice. One slow upload stalls a busy node's producers. A burst of signed SQS sends gets 503. `drain --wait` may never end |

## Before they return

- `RefusingTest` failed at 11f5689d. It has not been traced. The eight commits after that have had no full run.
- 538fc555 lets edits in one version of the map pass each other. The late copy of an edit that had changed nothing then undid 42 of 84 pauses. Undo its change to `RecentEdits`; refusing stale edits at once was enough for 500 writers.
- b42569d9 leaves a doubtful job open while a later one with its ID goes through, so the older payload can win. Its upper bound also shuts out a node's own gateway.
- 14dcc4e2 forgets a restore's progress at any purge, so by reading a later merge can rerun finished jobs.
