# The account of the known bugs

This accounts for every bug, lead and weak promise that independent, model-run tests and readings had listed against 5226a23d. The numbers are that list's: W for the dashboard, K for what the project itself had admitted,
and P for places where the manual promised less than the brief, or contradicted itself. An item with parts has a row for each ending.
What it left was listed again for 0.3.0, under other numbers, and [fates.md](fates.md) follows those.

- **Fixed**: the entry names the test, and any narrow case that it leaves.
- **No bug**: the row says why.
- **Open**: it has a test that is expected to fail, and a line in the [known issues](../README.md#known-issues).
- **Not tried**, or **unsettled** if something was tried: none of those is true yet.

| Item | What it was | Ending | Entry or evidence |
|---|---|---|---|
| | **Shown by a script** | | |
| | Jobs completed half done, or died for nothing | Fixed | [giving-up-completes-job](bugs/giving-up-completes-job.md), [java-cut-short-completes](bugs/java-cut-short-completes.md), [cut-off-worker-not-told](bugs/cut-off-worker-not-told.md), [work-json-fails-good-jobs](bugs/work-json-fails-good-jobs.md), [unseen-job-dies-after-link-cut](bugs/unseen-job-dies-after-link-cut.md), [crash-kills-innocent-job](bugs/crash-kills-innocent-job.md) |
| | Resent or reordered requests undid later ones, or saved other bytes | Fixed | [resend-undoes-newer-payload](bugs/resend-undoes-newer-payload.md), [resend-revives-cancelled-job](bugs/resend-revives-cancelled-job.md), [batch-out-of-order-after-split](bugs/batch-out-of-order-after-split.md), [resent-run-again](bugs/resent-run-again.md), [node-null-id](bugs/node-null-id.md), [java-interrupted-enqueue-has-no-id](bugs/java-interrupted-enqueue-has-no-id.md), [java-unknown-keeps-buffer](bugs/java-unknown-keeps-buffer.md), [shell-changes-non-ascii](bugs/shell-changes-non-ascii.md) |
| | Code saw only the first payload of a replaced job | Fixed | [redrive-policy-drops-newer-payload](bugs/redrive-policy-drops-newer-payload.md), [purge-by-time-takes-newer](bugs/purge-by-time-takes-newer.md), [restore-buries-replaced-job](bugs/restore-buries-replaced-job.md), [restore-runs-rerun-early](bugs/restore-runs-rerun-early.md), [run-again-keeps-old-delay](bugs/run-again-keeps-old-delay.md), [grown-payloads-drain](bugs/grown-payloads-drain.md), [grown-payloads](bugs/grown-payloads.md), [backup-of-replaced-payloads](bugs/backup-of-replaced-payloads.md) |
| | Recovery deleted or undid saved work | Fixed | [returning-disk-rolls-back-map](bugs/returning-disk-rolls-back-map.md), [returning-disk-keeps-forked-map](bugs/returning-disk-keeps-forked-map.md), [returning-disk-is-erased](bugs/returning-disk-is-erased.md), [merge-remembered-id-drops-job](bugs/merge-remembered-id-drops-job.md), [restore-refuses-upgraded-policy](bugs/restore-refuses-upgraded-policy.md), [damaged-log-on-full-disk](bugs/damaged-log-on-full-disk.md), [damaged-index-deletes-backlog](bugs/damaged-index-deletes-backlog.md), [failed-read-erases-jobs](bugs/failed-read-erases-jobs.md), [ticks-after-salvage](bugs/ticks-after-salvage.md); with one copy, [log-damage-undoes-completions](bugs/log-damage-undoes-completions.md) |
| | Damage to most logs of a shard undoes later completions | Fixed | [log-damage-undoes-completions](bugs/log-damage-undoes-completions.md) |
| | Holes in security | Fixed | [tls-option-ignored](bugs/tls-option-ignored.md), [unsigned-request-stops-http](bugs/unsigned-request-stops-http.md), [forbidden-yet-done](bugs/forbidden-yet-done.md) |
| | Other wrong answers | Fixed | [cancel-leaves-id-held](bugs/cancel-leaves-id-held.md), [lookup-during-redrive](bugs/lookup-during-redrive.md), [extend-shortens-after-failover](bugs/extend-shortens-after-failover.md), [late-limit-misses-leases](bugs/late-limit-misses-leases.md), [drifting-clock](bugs/drifting-clock.md), [sqs-stale-queue-delay](bugs/sqs-stale-queue-delay.md), [ok-to-stop-hung-disk](bugs/ok-to-stop-hung-disk.md), [cut-off-dispatcher-runs-finished-job](bugs/cut-off-dispatcher-runs-finished-job.md) |
| | Replays, catch-ups and splits ran out of heap | Fixed | [restart-replays-errors](bugs/restart-replays-errors.md), [catch-up-out-of-memory](bugs/catch-up-out-of-memory.md), [catch-up-with-retries](bugs/catch-up-with-retries.md), [split-with-retries](bugs/split-with-retries.md), [smaller-memory-crash-loop](bugs/smaller-memory-crash-loop.md) |
| | A request or a file stopped a node | Fixed | [listings-kill-node](bugs/listings-kill-node.md), [concurrent-listings](bugs/concurrent-listings.md), [sqs-mass-move-kills-node](bugs/sqs-mass-move-kills-node.md), [sqs-long-polls-kill-node](bugs/sqs-long-polls-kill-node.md), [tokens-copy-the-map](bugs/tokens-copy-the-map.md), [policies-fill-the-heap](bugs/policies-fill-the-heap.md), [crowd-uses-up-descriptors](bugs/crowd-uses-up-descriptors.md), [null-tokens-file-kills-nodes](bugs/null-tokens-file-kills-nodes.md) |
| | Jobs waited beside idle workers | Fixed | [polls-stranded-after-restart](bugs/polls-stranded-after-restart.md), [cut-link-starves-pollers](bugs/cut-link-starves-pollers.md), [workers-stay-at-cut-off-node](bugs/workers-stay-at-cut-off-node.md), [cut-off-node-ends-leases](bugs/cut-off-node-ends-leases.md), [suspect-stops-other-queues](bugs/suspect-stops-other-queues.md), [late-jobs-drain-singly](bugs/late-jobs-drain-singly.md) |
| | Workers stay at a minority that holds one shard's majority | Fixed in part | [workers-stay-at-cut-off-node](bugs/workers-stay-at-cut-off-node.md) |
| | One sender, queue or job held up the rest | Fixed | [slow-producer-stops-http](bugs/slow-producer-stops-http.md), [sqs-in-flight-stops-other-queues](bugs/sqs-in-flight-stops-other-queues.md), [rate-limit-pins-types](bugs/rate-limit-pins-types.md), [edited-job-starves](bugs/edited-job-starves.md), [damaged-job-stops-its-type](bugs/damaged-job-stops-its-type.md), [damaged-job-stops-moves](bugs/damaged-job-stops-moves.md) |
| | Past 100,000 slow rates, a further one waits | Open | [rate-limit-pins-types](bugs/rate-limit-pins-types.md) |
| | A full or failing disk stopped a drain or a start | Fixed | [restart-on-full-disk](bugs/restart-on-full-disk.md), [no-inodes-stops-draining](bugs/no-inodes-stops-draining.md), [smaller-quota-stops-draining](bugs/smaller-quota-stops-draining.md), [larger-quota-on-full-disk](bugs/larger-quota-on-full-disk.md), [small-disk-large-job](bugs/small-disk-large-job.md), [unreadable-sector-keeps-node-down](bugs/unreadable-sector-keeps-node-down.md); for root, [reserved-blocks-stop-draining](bugs/reserved-blocks-stop-draining.md) |
| | A node that is not root cannot drain once root's reserve is full | Open | [reserved-blocks-stop-draining](bugs/reserved-blocks-stop-draining.md) |
| | A change of members stopped a shard | Fixed | [split-without-control](bugs/split-without-control.md), [moved-together](bugs/moved-together.md), [zone-lost-in-a-move](bugs/zone-lost-in-a-move.md) |
| | A client hung | Fixed | [python-callback-stops-client](bugs/python-callback-stops-client.md), [python-dies-of-proxy-error](bugs/python-dies-of-proxy-error.md), [python-children-ignore-sigterm](bugs/python-children-ignore-sigterm.md), [work-cannot-kill-large-payload](bugs/work-cannot-kill-large-payload.md) |
| | Wrong statistics and needless refusals | Fixed | [stats-forget-running-jobs](bugs/stats-forget-running-jobs.md), [metrics-false-no-workers](bugs/metrics-false-no-workers.md), [empty-queue-at-quota](bugs/empty-queue-at-quota.md), [valid-items-refused](bugs/valid-items-refused.md), [cron-week-from-sunday](bugs/cron-week-from-sunday.md) |
| | A step beside a weekday ticks unlike Vixie cron | No bug | It is the rule of POSIX, the manual states it, and a change would move stored ticks: [cron-unlike-unix](bugs/cron-unlike-unix.md) |
| | **The dashboard** | | |
| W1, W2, W3 | Cancel, Resume and Redrive hit what was not shown | Fixed | [dashboard-hits-other-jobs](bugs/dashboard-hits-other-jobs.md), [dashboard-cancels-newer-payload](bugs/dashboard-cancels-newer-payload.md) |
| W4, W7, W8 | Wrong forecasts: unrelated types netted, a failing type clearing, a draining one growing | Fixed | [dashboard-misleads](bugs/dashboard-misleads.md) |
| W5, W9 | A queue's quota shown as a full disk; a shared limit not shown | Fixed | [dashboard-misleads](bugs/dashboard-misleads.md) |
| W6 | Thousands of queues with no worker shown as catching up | Fixed | [metrics-false-no-workers](bugs/metrics-false-no-workers.md) |
| W10 | A node that woke counted jobs twice | Fixed | [stats-count-a-shard-twice](bugs/stats-count-a-shard-twice.md) |
| W11, W12, W13 | Names of dots out of reach; unreadable on a phone; focus dropped | Fixed | [dashboard-misleads](bugs/dashboard-misleads.md) |
| | **Admitted by the project** | | |
| K1 | A checkpoint missed a file of the log | Fixed | [removed-replica-frees-log](bugs/removed-replica-frees-log.md) |
| K2 | Damage in the last batch passed for a torn write | Fixed | [damage-taken-for-torn-write](bugs/damage-taken-for-torn-write.md) |
| K3 | Two old disks go unnoticed | Open | [two-old-disks](bugs/two-old-disks.md) |
| K4 | A merge or salvage dropped the earlier job of an ID | Fixed | [merge-drops-earlier-job](bugs/merge-drops-earlier-job.md) |
| K5 | A job was relayed early | Fixed | [resent-expiry](bugs/resent-expiry.md) |
| K6 | A job was charged for another's crash | Fixed | [crash-kills-innocent-job](bugs/crash-kills-innocent-job.md), [poller-of-two-dispatchers](bugs/poller-of-two-dispatchers.md), [long-job-beside-other-dispatchers-culprit](bugs/long-job-beside-other-dispatchers-culprit.md) |
| K6 | The same, at a poller that does not name its queues | Fixed | [poller-without-header](bugs/poller-without-header.md) |
| K6 | A ninth loss in a row is charged whatever its company | No bug | With no bound, a culprit on a busy worker would never die, against promise 2. The guarantees state it, and [suspects are kept apart](suspects-apart.md) before then |
| K7 | A hang at an unnamed poller may cost no attempt | Open | [hang-beside-long-lease](bugs/hang-beside-long-lease.md) |
| K8, K20 | Overload saved jobs after their senders gave up, and so outlasted itself | Fixed | [overload-saves-given-up-jobs](bugs/overload-saves-given-up-jobs.md) |
| K9 | A timeout was a refusal | Fixed | [timeout-is-a-refusal](bugs/timeout-is-a-refusal.md) |
| K10 | Salvage made a job of a payload's bytes | Fixed | [salvage-invents-jobs](bugs/salvage-invents-jobs.md) |
| K11 | Salvage ran completed jobs again | Fixed | [salvage-reruns-completed-jobs](bugs/salvage-reruns-completed-jobs.md) |
| K11 | The same below format 4, or with every record of the finish lost | The first is fixed, the second open | [salvage-reruns-below-format-4](bugs/salvage-reruns-below-format-4.md), [salvage-lacks-every-finish](bugs/salvage-lacks-every-finish.md) |
| K12 | Wide damage to the index was mended as one bit | Fixed | [wide-damage-mended-as-one-bit](bugs/wide-damage-mended-as-one-bit.md) |
| K12 | The same for a record of the log, at odds of 3 in 10^8 | Not tried | That entry leaves it |
| K13 | `ListQueues` left out queues past 50,000 types | Fixed | [sqs-list-omits-queues](bugs/sqs-list-omits-queues.md). It now refuses |
| K13 | Statistics sum the types past 50,000 | No bug | Memory may not grow with the names. The reply marks the summed row, the totals are exact, and `status --queue` lists any queue |
| K14 | A cut-off dispatcher started finished jobs | Fixed | [cut-off-dispatcher-runs-finished-job](bugs/cut-off-dispatcher-runs-finished-job.md), [completed-job-starts-at-lost-dispatcher](bugs/completed-job-starts-at-lost-dispatcher.md), [new-leader-forgets-write-off](bugs/new-leader-forgets-write-off.md) |
| K14 | One starved run of `chaos` saw a start 1.14 s into an outage | Not tried | Seed 575277 has not been run again |
| K15 | A rate was passed, and a cancelled job freed its slot | Fixed | [rate-is-passed](bugs/rate-is-passed.md), [cancelled-job-frees-its-slot](bugs/cancelled-job-frees-its-slot.md) |
| K15 | After a failover, a slow rate charges a start that was never used | Fixed | It came with that fix: [slow-rate-counts-unused-start](bugs/slow-rate-counts-unused-start.md) |
| K15 | Each queue has the whole of a shared limit; a handler past its lease is not counted | No bug | A limit is defined on a queue's types, and on leases. Nothing tells a dead worker from one that runs on |
| K16 | A begun job expired, and a limited one started late | Fixed | [started-job-expires](bugs/started-job-expires.md) |
| K17 | Node.js and Python resends made a second job | Fixed | [resend-undoes-newer-payload](bugs/resend-undoes-newer-payload.md) |
| K17 | An SQS SDK's retry made a second message | Fixed | [sqs-retry-makes-second-message](bugs/sqs-retry-makes-second-message.md), within the bounds that it gives |
| K17 | Finishing a partial restore ran finished jobs again | Fixed | [merge-reruns-finished-jobs](bugs/merge-reruns-finished-jobs.md) |
| K17 | Two nodes that start cold take the wrong clock | Open | [two-clocks-at-a-cold-start](bugs/two-clocks-at-a-cold-start.md) |
| K17 | A replica that was only behind counted as diverged | Fixed | [far-behind-replica-diverges](bugs/far-behind-replica-diverges.md). It is still set aside, which costs only time |
| K18 | One crash suspect stopped a client's other queues | Fixed | [suspect-stops-other-queues](bugs/suspect-stops-other-queues.md) |
| K19 | Late jobs drained a few a second | Fixed | [late-jobs-drain-singly](bugs/late-jobs-drain-singly.md) |
| K21 | Full disks did not drain: a compaction's claim | Fixed | [compaction-claim-stops-log](bugs/compaction-claim-stops-log.md) |
| K21 | Full disks do not drain: a needed replica lacks jobs | Open | [full-majority-lacks-jobs](bugs/full-majority-lacks-jobs.md) |
| K22 | A full follower fills its log and stalls | Fixed | [full-majority-lacks-jobs](bugs/full-majority-lacks-jobs.md#the-jobs-in-flight-k46-fixed) |
| K23 | Many failures on a full file system stopped all calls | Fixed | [statuses-need-free-room](bugs/statuses-need-free-room.md) |
| K23 | Jobs that fail there again and again still do | Fixed | [full-index-keeps-old-rows](bugs/full-index-keeps-old-rows.md). It leaves [index-room-is-taken](bugs/index-room-is-taken.md) |
| K23 | So do jobs that fail while another program keeps taking room | Open | [index-room-is-taken](bugs/index-room-is-taken.md) |
| K24 | A full node with a damaged index could not start | Fixed | [full-node-cannot-start-anew](bugs/full-node-cannot-start-anew.md) |
| K25 | A long lease that had ended held up limited jobs | Fixed | [horizon-outlasts-its-lease](bugs/horizon-outlasts-its-lease.md) |
| K25 | Limited jobs stop while half of the hashes have no majority | No bug | Two sides of a partition cannot both keep one limit, and the limit wins ([limits](../docs/using/limits.md#when-a-shard-has-no-majority)). The README lists it |
| K26 | Ticks made no job while dead letters filled the disks | No bug | The check was wrong, and every tick came once there was room: [ticks-wait-for-room](bugs/ticks-wait-for-room.md) |
| K27 | A killed node waits for a peer that is down | Open | [killed-node-waits-for-peer](bugs/killed-node-waits-for-peer.md) |
| K28 | A lag holds back senders where some types are slow | Open | [lag-holds-slow-types-senders](bugs/lag-holds-slow-types-senders.md) |
| K28 | Passed-on requests and log-only nodes escape the credit; under 80% done at twice the capacity | Not tried | The first two stand by reading, with no test. The last was not measured again |
| K29 | Slowness spreads in a large cluster near its limit | Not tried | Left as speed work |
| K30 | Service returned seconds after a power cut, or with two of five nodes isolated | Unsettled | In `LongWaitsTest` the longest waits are 2.3 s and 1.67 s, with no second stall. That has no JVM start, and the second is over the aim of 1.5 s |
| K30 | A cut-off held Java enqueues for 5 s; starved nodes fail over slowly | Not tried | |
| K31 | Stalls with no fault, at the first spill and late in a recovery | Not tried | It needs a quiet machine |
| K32 | A job waited a whole lease after its queue moved | Unsettled | No cause was found. [unseen-job-dies-after-link-cut](bugs/unseen-job-dies-after-link-cut.md) closed one way to such a wait |
| K32 | A lost delivery waits out its lease if its worker never returns | No bug | The dispatcher cannot tell that from a crash, and the guarantees say so |
| K32 | A catch-up that the backlog outruns; a crash under Flight Recorder's method timing | Not tried | |
| K33 | A trickling sender held up large frames | Fixed | [trickler-holds-large-frames](bugs/trickler-holds-large-frames.md) |
| K34 | No encryption at rest or revocation list; wide trust in certificates, the tokens file and the map | No bug | These are features that nothing promises. [Security](../docs/operating/security.md) states each |
| K35 | A copy of a directory misled a cut-off peer | Fixed | [copy-takes-its-nodes-place](bugs/copy-takes-its-nodes-place.md) |
| K35 | A copy takes the place of a node that is down | Fixed | [copy-takes-its-nodes-place](bugs/copy-takes-its-nodes-place.md) |
| K36 | Slow types that outnumber the slots delay healthy ones | Open | [slow-types-outnumber-slots](bugs/slow-types-outnumber-slots.md) |
| K37, K40 | Healthy types waited in a brownout, and as a queue widened | Unsettled | Two causes are fixed: [refused-trial-blocks-others](bugs/refused-trial-blocks-others.md), [stall-limits-healthy-types](bugs/stall-limits-healthy-types.md). The widening has not been run again |
| K38 | Delayed jobs waited as a mass of others fell due | Fixed | [delayed-jobs-wait-among-pulls](bugs/delayed-jobs-wait-among-pulls.md). It was shown and fixed in the model, and real nodes have not been run again |
| K39 | Workers beyond dispatch memory take turns | Open | [workers-beyond-memory-take-turns](bugs/workers-beyond-memory-take-turns.md) |
| K39 | Thousands of different lists of types delayed jobs | Unsettled | Not reproduced in the model, which has no gateway and no cost in CPU |
| K41 | A due retry waited behind a held job | Fixed | [retry-waits-behind-held-job](bugs/retry-waits-behind-held-job.md) |
| K41 | The other blind spots of the back-off | The first is fixed, the rest open | [worker-fails-one-type](bugs/worker-fails-one-type.md), [breaker-holds-good-jobs](bugs/breaker-holds-good-jobs.md), [collapses-share-a-limit](bugs/collapses-share-a-limit.md), [mild-overload-passes-for-normal](bugs/mild-overload-passes-for-normal.md) |
| K42 | Jobs were refused before the log had shrunk | Fixed | [refused-before-the-log-shrinks](bugs/refused-before-the-log-shrinks.md) |
| K43 | The copy of a damaged log passed the quota | Fixed | [damaged-log-copy-passes-quota](bugs/damaged-log-copy-passes-quota.md) |
| K44 | Memory passed its bound at 144 million jobs | Unsettled | That size was not run again. Nodes of 384 MB kept their bound with 11.5 million: [mass-expiry-fills-memory](bugs/mass-expiry-fills-memory.md) |
| K45 | Cost grows with the backlog, and disk comes back late | Not tried | Left as speed work |
| K46 | An unreleased build could not read later data | No bug | No release is affected. What is stored anew since 5226a23d waits for cluster format 4 ([formats](../docs/internals/formats.md)) |
| K47 | The brief's hour has never passed | Unsettled | At half the rate it kept every rule, and missed its latencies: [real-hour](real-hour.md#the-whole-hour-at-half-the-rate) |
| K48 | CI skipped the miss of K36, and lacked five failing seeds | Fixed | That test is now expected to fail: [slow-types-outnumber-slots](bugs/slow-types-outnumber-slots.md). Three of the seeds are in `once-failed.txt`. The two of K21 are traced in its entries, and take other paths now |
| K48 | Two runs of `chaos` let four rules have no case; 12 nodes are overloaded for only 20 s | Not tried | `ChaosCommandTest`, `scripts/rolling-upgrade` and `PastCapacityTest` still do so |
| K49 | The simulator excused early runs after any `retry-now` | Fixed | [retry-now-ends-snooze](bugs/retry-now-ends-snooze.md) |
| K49 | Its other allowances, and the areas that it leaves out | Not tried | [Its page](../docs/internals/simulator.md) lists them |
| K50 | The blind spots of `chaos` | Not tried | [Its page](../docs/internals/chaos.md#promises-that-are-not-checked-here) lists them |
| K51 | Parts of the safety argument are unproved | Not tried | The model has gained only a swap of voters: [zone-lost-in-a-move](bugs/zone-lost-in-a-move.md) |
| K52 | Never run: Docker, a kubelet, a real cgroup, Spring Boot, a change of daylight saving, 30 overloaded nodes, CI on 2 cores | Not tried | |
| | **Leads in the core** | | |
| | An old payload started after a join | Fixed | [edit-between-rounds](bugs/edit-between-rounds.md), [replaced-payload-still-starts](bugs/replaced-payload-still-starts.md) |
| | A late completion and an edit made two jobs of one ID | Fixed | [late-complete-doubles-id](bugs/late-complete-doubles-id.md) |
| | Jobs reached a poller 0.6 s after their expiry, in a join and after a kill | Unsettled | Not reproduced through three kills and a join. Of 11,598 starts, half in their last 200 ms, none went to a poll that was made after the deadline, and the latest reply came 161 ms after it |
| | A pause took about 2 s to apply around a link cut | Fixed | [pause-late-in-link-cut](bugs/pause-late-in-link-cut.md) |
| | `/readyz` gave 200 before a catch-up | Fixed | [ready-before-catch-up](bugs/ready-before-catch-up.md) |
| | With 30,000 types and a kill, delayed jobs ran up to 21 s late | Unsettled | Not reproduced: in one run on shared cores the latest was 2.5 s late, and 0.6 s with no kill |
| | Shards had no leader after a catch-up with 700,000 types | Unsettled | Not reproduced: with 2 million types a catch-up took 35 s, and every shard was led |
| | A catch-up or a split never ended while statuses changed | Fixed | [catch-up-with-retries](bugs/catch-up-with-retries.md), [split-with-retries](bugs/split-with-retries.md) |
| | Statistics count jobs twice just after a split | Fixed | [stats-count-strays](bugs/stats-count-strays.md) |
| | A cut link, or a lost child, stopped a split | Fixed | [cut-link-in-split-stops-range](bugs/cut-link-in-split-stops-range.md), [split-child-lost-blocks-removal](bugs/split-child-lost-blocks-removal.md) |
| | Dispatch stopped beside a drained dispatcher | Fixed | [drained-dispatcher-stands-by](bugs/drained-dispatcher-stands-by.md) |
| | With no dispatcher a poll had no answer, and `status` exited 0 | No bug | On a real node the poll got 503 `no dispatcher answers`, after the 5 s that it allows for a failover. `status` promises exit 1 only for a shard with no leader, or for refusals |
| | Crash suspects called no worker; a slot leaked | Fixed | [suspects-call-no-worker](bugs/suspects-call-no-worker.md), [slot-leaks-while-connecting](bugs/slot-leaks-while-connecting.md) |
| | Offers and limited types lagged up to 4 s after every node restarted | Unsettled | Not reproduced in four restarts of three nearly empty nodes. Just after `/readyz`, plain jobs waited up to 0.8 s, and limited ones 1.05 s |
| | 2,000 schedules that tick every 100 ms fall behind | Fixed | [ticks-fall-behind](bugs/ticks-fall-behind.md) |
| | A late tick's expiry counted from when its job was made | Fixed | [stale-ticks-run](bugs/stale-ticks-run.md) |
| | Jobs of 1 MiB in 4 MiB of dispatch memory, beside many long leases | Fixed | [sqs-in-flight-stops-other-queues](bugs/sqs-in-flight-stops-other-queues.md). Beside 20,000 leases, 20 such jobs ran in 1.5 s |
| | The same, if those leases are under a concurrency | Fixed | [limited-leases-fill-dispatcher](bugs/limited-leases-fill-dispatcher.md) |
| | Thousands of workers fetch a map of 3 MiB at once; both ports are full | Not tried | |
| | **Leads in storage and the operator's tools** | | |
| | Salvage buried replaced jobs, or ran them early | Fixed | [restore-buries-replaced-job](bugs/restore-buries-replaced-job.md), [restore-runs-rerun-early](bugs/restore-runs-rerun-early.md) |
| | Grown payloads in a listing or redrive of dead letters | Fixed | [grown-payloads](bugs/grown-payloads.md). A node of 384 MB listed and redrove 1,500 that had grown to 300 KB, and each ran with its newest payload |
| | An `index/` from an older copy | Fixed | [damaged-index-deletes-backlog](bugs/damaged-index-deletes-backlog.md). On real nodes, with one copy and with three, none of 24,000 jobs was lost and none of 16,000 completed ones ran again |
| | A second copy of a directory over the first, with nothing deleted | No bug | Nodes started beside stale files of the index, the log and the spills. With one copy and with three, none of 24,000 jobs was lost and none of 16,000 completed ones ran again. That is one run of each |
| | Failed reads in a compaction, a salvage or the index | Fixed | [failed-read-erases-jobs](bugs/failed-read-erases-jobs.md), [salvage-skips-failed-read](bugs/salvage-skips-failed-read.md), [salvage-gives-up-on-index](bugs/salvage-gives-up-on-index.md), [unreadable-sector-keeps-node-down](bugs/unreadable-sector-keeps-node-down.md) |
| | A split met a damaged job, with one copy | Fixed | [damaged-job-stops-moves](bugs/damaged-job-stops-moves.md) |
| | `ok-to-stop` counted on a full peer | Fixed | [ok-to-stop-hung-disk](bugs/ok-to-stop-hung-disk.md) |
| | A restore put expiries into format 2 | Fixed | [restore-ignores-format](bugs/restore-ignores-format.md) |
| | `drain --wait` never ended; bad settings restarted for ever | Fixed | [drain-waits-for-ever](bugs/drain-waits-for-ever.md), [bad-settings-restart-for-ever](bugs/bad-settings-restart-for-ever.md) |
| | Under `remember_ms`, full disks drained slowly and spent their ballast | No bug | On three full disks all 400,000 jobs drained, in 43 s against 24 s without it, and each node kept 22 MB of ballast or more. That is one run of each, after [statuses-need-free-room](bugs/statuses-need-free-room.md). A remembered ID is one more write |
| | `certs` copied one of two authorities | Fixed | [certs-drops-second-authority](bugs/certs-drops-second-authority.md) |
| | **Leads in the clients and connectors** | | |
| | A generator completed its job unrun | Fixed | [generator-handler-completes-job](bugs/generator-handler-completes-job.md) |
| | `enqueue` misread an array, and a delay of zero | Fixed | [enqueue-misreads-lines](bugs/enqueue-misreads-lines.md) |
| | Python's `submit` swapped order | Fixed | [submit-swaps-order](bugs/submit-swaps-order.md) |
| | A resumed purge left no audit line | Fixed | [resumed-purge-not-audited](bugs/resumed-purge-not-audited.md) |
| | A Python enqueue hung after `fork()` | Fixed | [python-enqueue-after-fork](bugs/python-enqueue-after-fork.md) |
| | Leases of over 12 hours could not be renewed | Fixed | [cut-off-worker-not-told](bugs/cut-off-worker-not-told.md) |
| | SQS signatures went by the machine's clock | Fixed | [sqs-goes-by-machine-clock](bugs/sqs-goes-by-machine-clock.md) |
| | A large SQS reply was dropped | Fixed | [sqs-reply-too-large](bugs/sqs-reply-too-large.md) |
| | sqs-consumer's heartbeat once got `MessageNotInflight` | No bug | It races the consumer's own delete. With handlers that ended near a heartbeat, 405 of 1,611 got an error, each after its message's delete had been sent. All 1,500 messages ran once |
| | A token's rights changed between a try and its resend | Fixed | [refused-after-token-change](bugs/refused-after-token-change.md) |
| | `work` failed its jobs on SIGHUP | Fixed | [hang-up-fails-jobs](bugs/hang-up-fails-jobs.md) |
| | A poll whose token was removed got a late 503 | Fixed | [removed-token-gets-late-503](bugs/removed-token-gets-late-503.md) |
| | **Weak promises** | | |
| P1 | A killed node restores no majority | Open | [killed-node-waits-for-peer](bugs/killed-node-waits-for-peer.md) |
| P2 | A snapshot of memory is assumed away | Open | [two-old-disks](bugs/two-old-disks.md) |
| P2 | `accept-risk` gives up what only lost disks held | No bug | The brief promises to survive a minority. A disk that turns up is salvaged: [returning-disk-is-erased](bugs/returning-disk-is-erased.md) |
| P3 | With one copy, a flipped bit costs a job | No bug | The brief's promise needs replicas. The job is shown as damaged, and holds up no other (`DamagedJobTest`) |
| P4 | A job vanished in a merge or salvage | Fixed | [merge-drops-earlier-job](bugs/merge-drops-earlier-job.md) |
| P5 | A job may be removed or replaced on request | No bug | Only the caller's own cancel, purge or `run_again` does that |
| P6 | A failing SQS message never ended | Fixed | [sqs-message-never-ends](bugs/sqs-message-never-ends.md) |
| P7 | A change of a schedule's times drops its pending ticks | No bug | A tick is no saved job, and its operator has withdrawn it |
| P8 | A misspelt SQS queue is a new queue | No bug | Its messages are saved and listed, and none is dropped |
| P9 | Each queue has its own IDs | No bug | Within a queue the brief's promise holds whole. Across queues, one team's job [swallowed another's](ids-by-queue.md) |
| P10 | A Node.js or Python resend doubled a job | Fixed | [resend-undoes-newer-payload](bugs/resend-undoes-newer-payload.md) |
| P11 | An SQS retry doubled a message | Fixed | As K17: [sqs-retry-makes-second-message](bugs/sqs-retry-makes-second-message.md) |
| P12 | A repeat is refused with `run_again` at the quota, or after damage | No bug | A new payload needs disk, so that is a refusal for quota. For a job that is damaged, `duplicate` would promise a run that cannot come |
| P13 | Payloads fill only part of the quota, and a queue may have its own | No bug | The rest is the log, the index and the room that lets a full node drain. A queue's quota is a disk quota too |
| P13 | A queue's quota can refuse early | Fixed | [queue-quota-refuses-early](bugs/queue-quota-refuses-early.md) |
| P14 | A lasting overload times enqueues out | No bug | No node can take more than its CPU allows, and a timeout is no refusal: [timeout-is-a-refusal](bugs/timeout-is-a-refusal.md). For the drop in completions, see K28 |
| P15 | Enqueues fail at the connection limit, or at a waiting shard | No bug | The job is not refused. The client tries on, and ends with `Unknown`: [timeout-is-a-refusal](bugs/timeout-is-a-refusal.md) |
| P16 | Draining can stop on a full disk | Open | [index-room-is-taken](bugs/index-room-is-taken.md), [full-majority-lacks-jobs](bugs/full-majority-lacks-jobs.md) |
| P17 | At the quota an error's text is not kept | No bug | The failure and its attempt are. Room for every text would be taken from jobs, and waiting for it would stop the drain |
| P18 | The quota could be passed | Fixed | As K43: [damaged-log-copy-passes-quota](bugs/damaged-log-copy-passes-quota.md). The manual keeps the caveat for file systems with no hard links |
| P19 | Full dispatch memory refuses workers | Open | [workers-beyond-memory-take-turns](bugs/workers-beyond-memory-take-turns.md) |
| P20 | The second does not hold under a limit or in a failover | No bug | A limit is the user's own order, and a dead node cannot be told from a slow one at once. For starved nodes, see K30 |
| P21 | Queues got no job for up to 12 s after a fault | Unsettled | The likely cause is fixed: [suspect-stops-other-queues](bugs/suspect-stops-other-queues.md). Separate machines have not been run again, so the manual keeps those figures |
| P22 | 700 slow types on 240 slots | Open | [slow-types-outnumber-slots](bugs/slow-types-outnumber-slots.md) |
| P23 | Hung jobs can hold every slot | No bug | Only a worker can take a slot back, and `max_run_ms` has it do so. The reserve is kept from a type that is known to hang (`IsolationTest`) |
| P23 | After a failover they take the pollers' reserve | Open | [restart-gives-reserve-to-hung-type](bugs/restart-gives-reserve-to-hung-type.md) |
| P24 | A failing type's good jobs are held | Open | [breaker-holds-good-jobs](bugs/breaker-holds-good-jobs.md) |
| P25 | Slowed types share a limit; mild overload passes for normal | Open | [collapses-share-a-limit](bugs/collapses-share-a-limit.md), [mild-overload-passes-for-normal](bugs/mild-overload-passes-for-normal.md) |
| P26 | One shard's loss holds up limited jobs | No bug | As K25 |
| P27 | Delayed jobs waited 1.7 s | Fixed | As K38: [delayed-jobs-wait-among-pulls](bugs/delayed-jobs-wait-among-pulls.md) |
| P28 | The brief's hour, and its rate on three machines | Unsettled | As K47. The rate is speed work |
| P29, P39 | A cut-off dispatcher started a finished job, against the guarantees | Fixed | [completed-job-starts-at-lost-dispatcher](bugs/completed-job-starts-at-lost-dispatcher.md) |
| P30 | A rate could be passed | Fixed | [rate-is-passed](bugs/rate-is-passed.md). For the rest, see K15 |
| P31 | A merge after a partial restore ran finished jobs again | Fixed | [merge-reruns-finished-jobs](bugs/merge-reruns-finished-jobs.md) |
| P31 | A damaged upload is restored in part | No bug | A node cannot read an upload twice. The call fails, and a dry run checks the file first |
| P32 | A drill's copy takes a node's place | Fixed | [copy-takes-its-nodes-place](bugs/copy-takes-its-nodes-place.md) |
| P33 | A bulk step counted too few | Fixed | [repeated-step-counts-too-few](bugs/repeated-step-counts-too-few.md) |
| P33 | Counters miss a scrape's interval; types past 50,000 are summed | No bug | Counters are a process's own, and go with it, as Prometheus expects. For the types, see K13 |
| P34 | A job shows as `dispatched` in its first second | No bug | Its lease is not yet recorded, and the state does not claim that it waits |
| P34 | The list of workers lacks a job that outlived its dispatcher | Not tried | Statistics do count it: [stats-forget-running-jobs](bugs/stats-forget-running-jobs.md) |
| P35 | Some SQS attributes have no effect, and a purge leaves dead letters | No bug | They are features that nothing promises, and the brief has dead letters kept |
| P36 | What tokens do not hide | No bug | As K34 |
| P37 | The image was never built, and its default command lacks a file | Not tried | As K52. The manual now says to mount the file |
| P38 | The README says that slow types cannot starve healthy ones | Open | The promise stands: [slow-types-outnumber-slots](bugs/slow-types-outnumber-slots.md) |
| P40 | A lost dispatcher reruns 1.5 s or 1 s | Fixed | Both pages say 1.5 s, which both checks use. A lease is recorded after a second, and that takes a commit |
| P41 | "Charged only for its own failure", against the eighth and fourth loss | Fixed | The fourth is gone: [crash-kills-innocent-job](bugs/crash-kills-innocent-job.md). For the eighth, see K6 |
| P42 | "Never starts after its expiry", though a retry does | Fixed | The guarantee now says that a job which has begun does not expire. Ending it half done would break [another promise](bugs/started-job-expires.md) |
| P43 | "Repeats are still answered" and "each tick", against P12 and P7 | Fixed | The guarantees now name both cases, for the reasons under P12 and P7 |
| P44 | Whether one right includes another | Fixed | Each includes `read`, and both pages want it on `*` for `/metrics` |
| P45 | `max_run_ms` was said to bind only Java | Fixed | The page names all the clients and `work` |
| P46 | "Can be rolled back", against "copy the directories first" | Fixed | The promise stands for this release, whose upgrade needs no copy. The advice is for 0.2.0 alone |
| P47 | The default memory had a cap on one page only | Fixed | Both say 4 GB |
| P48 | OpenAPI's policy in force has no `labels` | No bug | Labels are not inherited, and the manual now says that they are under `own` |
