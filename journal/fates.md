# The fate of each bug that was known in 0.3.0, or found since

Independent, model-run tests and readings listed these against e3d323c4 and later commits. The fates are model-labelled. Whatever is open, whole or in part, is in the [known issues](../README.md#known-issues).

## Found by tests and sweeps

| Find | Fate | Entry |
|---|---|---|
| `absolute-url-is-not-found` | Fixed | [A request with a whole URL got 404](bugs/absolute-url-is-not-found.md) |
| `accept-risk-gives-edited-jobs-others-records` | Fixed | [After `accept-risk` on damaged logs, edited jobs had other jobs' records](bugs/accept-risk-gives-edited-jobs-others-records.md) |
| `accepted-loss-reruns-cancelled-running-jobs` | Fixed | [After an accepted loss, jobs that were cancelled while they ran came back](bugs/accepted-loss-reruns-cancelled-running-jobs.md) |
| `answered-extend-goes-on-and-shortens-lease` | Fixed | [A gateway went on with an extension that it had answered, and cut a later lease short](bugs/answered-extend-goes-on-and-shortens-lease.md) |
| `backup-drops-owed-ticks` | Fixed in part | [A backup of a cluster at its quota dropped the ticks that it owed](bugs/backup-drops-owed-ticks.md) |
| `backup-drops-salvaged-ordered-jobs` | Fixed | [A backup dropped the ordered jobs of a shard that was salvaged meanwhile](bugs/backup-drops-salvaged-ordered-jobs.md) |
| `backup-fails-when-ordered-jobs-finish` | Fixed | [A backup could time out if thousands of ordered jobs completed meanwhile](bugs/backup-fails-when-ordered-jobs-finish.md) |
| `backup-follows-reused-id` | Fixed | [A backup took a later job with the same ID for an ordered job's successor](bugs/backup-follows-reused-id.md) |
| `backup-leaves-gap-in-order-key` | Fixed in part | [A backup under load left a hole in an order key's line](bugs/backup-leaves-gap-in-order-key.md) |
| `backup-takes-successor-behind-a-gap` | Fixed | [A backup left a hole in a group whose messages repeat a body](bugs/backup-takes-successor-behind-a-gap.md) |
| `backup-with-results-cannot-be-restored` | Fixed | [A backup with large results could not be restored, or killed its node](bugs/backup-with-results-cannot-be-restored.md) |
| `bad-batch-idles-sound-worker` | Fixed in part | [One batch of bad jobs left a sound worker idle](bugs/bad-batch-idles-sound-worker.md) |
| `bad-control-sector-keeps-node-down` | Fixed | [An unreadable sector in a control file kept a node down](bugs/bad-control-sector-keeps-node-down.md) |
| `bullmq-export-drops-jobs` | Fixed | [The BullMQ export dropped a past tick that awaited its retry](bugs/bullmq-export-drops-jobs.md) |
| `bullmq-export-merges-queues-ids` | Fixed | [The BullMQ export dropped jobs when two queues became one](bugs/bullmq-export-merges-queues-ids.md) |
| `burst-stalls-client-behind-nginx` | Fixed | [Behind nginx, a burst of small jobs stalled the client for a minute](bugs/burst-stalls-client-behind-nginx.md) |
| `busy-deleted-queue-still-holds-ids` | Fixed | [A FIFO queue that is deleted while in use still holds IDs](bugs/busy-deleted-queue-still-holds-ids.md) |
| `cancel-behind-nginx-denies-its-removal` | Fixed | [Behind nginx, `cancel` denied a removal that it had made](bugs/cancel-behind-nginx-denies-its-removal.md) |
| `cancel-searches-inspected-queues` | Fixed | [A right to inspect one queue broke cancels in another](bugs/cancel-searches-inspected-queues.md) |
| `cancelled-id-is-held-again` | Fixed | [An old dead letter held an ID that a cancel had freed](bugs/cancelled-id-is-held-again.md) |
| `caught-up-node-forgets-sqs-duplicates` | Fixed | [A node that caught up by pages lacked the calls of SQS duplicates](bugs/caught-up-node-forgets-sqs-duplicates.md) |
| `clone-stops-live-node` | Fixed in part | [A clone that advertised a live node's address stopped that node](bugs/clone-stops-live-node.md) |
| `closed-client-hangs-bulk-operation` | Fixed | [A Java bulk operation with a rate never ended if its client was closed](bugs/closed-client-hangs-bulk-operation.md) |
| `closed-python-client-runs-jobs` | Fixed | [A closed Python client ran jobs and dropped their outcomes](bugs/closed-python-client-runs-jobs.md) |
| `ctrl-c-cuts-running-commands-short` | Fixed | [Ctrl-C gave the commands of `work` no grace, and completed jobs half done](bugs/ctrl-c-cuts-running-commands-short.md) |
| `cut-index-waits-for-accept-risk` | Open | [An only copy whose index has gone back can wait for `accept-risk`](bugs/cut-index-waits-for-accept-risk.md) |
| `cut-link-leaves-outcomes-unanswered` | Fixed | [One cut link left outcomes unanswered](bugs/cut-link-leaves-outcomes-unanswered.md) |
| `cut-off-node-gives-stale-policy` | Fixed | [A node that had just been cut off gave a stale policy](bugs/cut-off-node-gives-stale-policy.md) |
| `damaged-job-holds-its-key` | Fixed | [A damaged job stopped its order key](bugs/damaged-job-holds-its-key.md) |
| `damaged-results-stop-cluster` | Fixed | [Damaged results stopped the whole cluster](bugs/damaged-results-stop-cluster.md) |
| `delayed-fifo-messages-count-as-visible` | Fixed | [A FIFO queue's delay was miscounted, and outlasted its change](bugs/lowered-fifo-delay-holds-group.md) |
| `delete-confirmed-but-message-stays` | Fixed | [SQS confirmed a deletion that had been refused](bugs/delete-confirmed-but-message-stays.md) |
| `deleted-letters-cannot-be-brought-back` | Fixed | [The manual's way to undo a purge ran snoozed jobs early](bugs/undone-purge-runs-snoozed-jobs-early.md) |
| `deleted-queue-comes-back-and-drops-messages` | Fixed | [A FIFO queue that was deleted while producers sent came back](bugs/deleted-queue-comes-back-and-drops-messages.md) |
| `downstream-blip-idles-sound-pollers` | Fixed | [One blip of a downstream left sound pollers idle](bugs/downstream-blip-idles-sound-pollers.md) |
| `dry-restore-passes-then-fails` | Fixed | [A restore passed its check, and was then refused halfway](bugs/dry-restore-passes-then-fails.md) |
| `early-start-gives-up-on-results` | Fixed | [A node that started before its peers gave up on damaged results](bugs/early-start-gives-up-on-results.md) |
| `emptied-node-takes-itself-for-replaced` | Fixed | [A node on an empty disk stopped as "replaced" by its own dead run](bugs/emptied-node-takes-itself-for-replaced.md) |
| `empty-voter-says-ready` | Fixed | [An empty node said that it was ready while its replicas were being repaired](bugs/empty-voter-says-ready.md) |
| `expiring-authority-goes-unreported` | Fixed | [The expiry metric went by the wrong authority](bugs/expiring-authority-goes-unreported.md) |
| `fifo-message-id-repeats` | Fixed | [Different SQS messages had one MessageId, and a duplicate got a wrong SequenceNumber](bugs/fifo-message-id-repeats.md) |
| `finished-restore-drops-type-policies` | Fixed | [Finishing an interrupted restore dropped the types' own policies](bugs/finished-restore-drops-type-policies.md) |
| `first-dead-letters-raise-no-alert` | Fixed | [A quiet queue's dead letters raised no alert](bugs/first-dead-letters-raise-no-alert.md) |
| `flush-returns-before-last-result` | Fixed | [Java's `flush()` returned before the last enqueue had its result](bugs/flush-returns-before-last-result.md) |
| `found-disk-buries-waiting-job` | Fixed | [A lost disk that turned up replaced waiting jobs with their old dead letters](bugs/found-disk-buries-waiting-job.md) |
| `found-disk-deletes-job-by-expired-id` | Fixed in part | [A lost disk that turned up deleted waiting jobs by their remembered IDs](bugs/found-disk-deletes-job-by-expired-id.md) |
| `found-disk-deletes-waiting-job` | Fixed | [A lost disk that turned up deleted a waiting job](bugs/found-disk-deletes-waiting-job.md) |
| `found-disk-replaces-new-dead-letter` | Fixed | [A lost disk that turned up replaced new dead letters with old ones](bugs/found-disk-replaces-new-dead-letter.md) |
| `found-disk-shortens-remembered-id` | Fixed | [A lost disk that turned up freed IDs that were remembered for a completion since](bugs/found-disk-shortens-remembered-id.md) |
| `gateway-keeps-link-that-drops-large-packets` | Open | [A client never goes round a link that drops only large packets](bugs/gateway-keeps-link-that-drops-large-packets.md) |
| `gone-job-counts-as-running` | Fixed | [A dispatcher that was cut off counts a job as running after it has gone](bugs/gone-job-counts-as-running.md) |
| `gone-workers-give-run-time` | Fixed | [A type's run time and cause were those of workers that had gone](bugs/gone-workers-give-run-time.md) |
| `handover-abandons-lost-finishes` | Open | [After an accepted loss, a handover let finished jobs run again](bugs/handover-abandons-lost-finishes.md) |
| `hook-order-key-merges-different-ids` | Fixed | [An order key that a hook set still merged different IDs](bugs/hook-order-key-merges-different-ids.md) |
| `http-backup-with-results-exhausts-node` | Fixed | [A backup with large results could not be restored, or killed its node](bugs/backup-with-results-cannot-be-restored.md) |
| `hung-node-behind-proxy-loses-leases` | Fixed | [Behind a proxy, one renewal at a hung node cost a running job its lease](bugs/hung-node-behind-proxy-loses-leases.md) |
| `idle-workers-walk-into-hung-nodes` | Fixed | [While a shard was down, idle HTTP workers left good nodes for silent ones](bugs/idle-workers-walk-into-hung-nodes.md) |
| `java-order-key-merges-different-ids` | Fixed | [An order key merged different IDs](bugs/java-order-key-merges-different-ids.md) |
| `java-results-hold-up-renewals` | Fixed | [A Java worker's renewals waited behind its large results](bugs/java-results-hold-up-renewals.md) |
| `job-awaiting-thread-starts-after-expiry` | Fixed | [A job that waited in its worker started after its expiry](bugs/job-awaiting-thread-starts-after-expiry.md) |
| `job-stranded-at-left-dispatcher` | Fixed | [A job stayed for a minute at a dispatcher that its queue's workers had left](bugs/job-stranded-at-left-dispatcher.md) |
| `killed-work-leaves-timeout-command` | Fixed | [A command under `timeout` outlived a killed `work`](bugs/killed-work-leaves-timeout-command.md) |
| `lagging-link-starts-purged-jobs` | Fixed | [Behind a link that lags by seconds, a dispatcher starts jobs after their purge was confirmed](bugs/lagging-link-starts-purged-jobs.md) |
| `last-attempt-charged-at-eighth-loss` | Fixed | [A job on its last attempt was charged at its eighth loss](bugs/last-attempt-charged-at-eighth-loss.md) |
| `last-releases-backup-drops-sequels` | Fixed | [Release 0.3.0's backup of a format 6 cluster forgot what followed its dead letters](bugs/last-releases-backup-drops-sequels.md) |
| `late-completed-letter-holds-freed-id` | Not a bug | [A dead letter's late completion holds an ID that a cancel had freed](bugs/late-completed-letter-holds-freed-id.md) |
| `late-delete-queue-deletes-new-queue` | Fixed | [A late copy of DeleteQueue deleted the queue that was created since](bugs/late-delete-queue-deletes-new-queue.md) |
| `late-extend-copy-shortens-lease` | Fixed | [A gateway's own late copy of an extension cut a confirmed lease short](bugs/late-extend-copy-shortens-lease.md) |
| `late-extend-copy-undoes-shortening` | Fixed | [A late copy of a long extension undoes a later shortening](bugs/late-extend-copy-undoes-shortening.md) |
| `late-poll-copy-buries-unseen-job` | Fixed | [A poll that came after its notice of loss leased a job to nobody](bugs/late-poll-copy-buries-unseen-job.md) |
| `late-purge-deletes-restored-jobs` | Fixed | [A late copy of a purge deleted restored jobs](bugs/late-purge-deletes-restored-jobs.md) |
| `later-queue-scales-to-zero` | Fixed | [The autoscaling query gave 0 for a queue with a backlog](bugs/later-queue-scales-to-zero.md) |
| `leader-that-cannot-commit-keeps-leading` | Fixed | [A leader whose entries reached nobody kept its shard](bugs/leader-that-cannot-commit-keeps-leading.md) |
| `leaving-type-starts-nothing` | Fixed in part | [A type that is to give up its record starts nothing for five seconds](bugs/leaving-type-starts-nothing.md) |
| `local-clusters-share-ports` | Fixed | [Two local clusters could choose the same ports](bugs/local-clusters-share-ports.md) |
| `lone-process-stops-as-replaced` | Fixed | [With one copy, a node stopped as "replaced" long after it got a new disk](bugs/lone-process-stops-as-replaced.md) |
| `long-tracestate-stops-every-worker` | Fixed | [One job with a long `tracestate` ended every `work` that got it](bugs/long-tracestate-stops-every-worker.md) |
| `look-up-falls-back-to-other-types-letter` | Fixed | [A completed ID can read `dead` again](bugs/look-up-falls-back-to-other-types-letter.md) |
| `look-up-gives-earlier-jobs-result` | Fixed | [A look-up gave an older job's end](bugs/look-up-gives-older-jobs-end.md) |
| `look-up-gives-older-jobs-end` | Fixed | [A look-up gave an older job's end](bugs/look-up-gives-older-jobs-end.md) |
| `lost-index-reruns-remembered-jobs` | Fixed | [A lost index ran completed, remembered jobs again](bugs/lost-index-reruns-remembered-jobs.md) |
| `lost-index-skips-ticks` | Fixed in part | [After a lost index, the ticks of the outage were skipped](bugs/lost-index-skips-ticks.md) |
| `lowered-fifo-delay-holds-group` | Fixed | [A FIFO queue's delay was miscounted, and outlasted its change](bugs/lowered-fifo-delay-holds-group.md) |
| `lowered-key-concurrency-is-passed` | Fixed | [A lowered `key_concurrency` was passed](bugs/lowered-key-concurrency-is-passed.md) |
| `lowered-key-concurrency-stalls-queue` | Fixed | [Lowering `key_concurrency` all but stopped a backlog](bugs/lowered-key-concurrency-stalls-queue.md) |
| `mend-of-results-drops-intact-ones` | Fixed | [Mending one sector dropped most of a table's results](bugs/mend-of-results-drops-intact-ones.md) |
| `merge-brings-back-completed-letter` | Fixed | [A merge brought back a dead letter whose record showed that it had completed](bugs/merge-brings-back-completed-letter.md) |
| `merge-by-the-manual-deletes-letters` | Fixed | [Following a refused merge's advice deleted the backup's dead letters](bugs/merge-by-the-manual-deletes-letters.md) |
| `merge-conflicts-with-itself` | Fixed | [A merge failed with a conflict that it had caused itself](bugs/merge-conflicts-with-itself.md) |
| `merge-deletes-dead-letters` | Fixed | [A merge overwrote live policies, and so deleted dead letters](bugs/merge-deletes-dead-letters.md) |
| `merge-doubles-finished-records` | Fixed | [A merge doubled finished records, and pushed out newer results](bugs/merge-doubles-finished-records.md) |
| `merge-drops-job-booked-for-tick` | Fixed in part | [A merge deleted a producer's job that had a tick's ID and due time](bugs/merge-drops-job-booked-for-tick.md) |
| `merge-drops-repeated-tick` | Fixed in part | [A merge deleted a saved job that had the ID of a completed tick](bugs/merge-drops-repeated-tick.md) |
| `merge-drops-sqs-attributes` | Fixed | [One SQS call before a merge cost the queue its attributes](bugs/merge-drops-sqs-attributes.md) |
| `merge-expires-edited-jobs` | Fixed | [A merge expired jobs by the backup's policy, if they were edited there](bugs/merge-expires-edited-jobs.md) |
| `merge-expires-live-jobs` | Fixed | [A merge expired the cluster's jobs by the backup's policy](bugs/merge-expires-live-jobs.md) |
| `merge-forgets-replaced-letter` | Fixed | [A merge dropped the mark of a replaced dead letter](bugs/merge-forgets-replaced-letter.md) |
| `merge-frees-ids-of-jobs-that-died-there` | Fixed | [A merge freed the ID of a job that had died in a queue which the other cluster deleted](bugs/merge-frees-ids-of-jobs-that-died-there.md) |
| `merge-frees-letters-ids-by-others-deletion` | Fixed | [A merge freed a dead letter's ID, as the other cluster had deleted its queue](bugs/merge-frees-letters-ids-by-others-deletion.md) |
| `merge-holds-deleted-queues-letter-ids` | Fixed | [After a merge, a deleted SQS queue's dead letters held their IDs again](bugs/merge-holds-deleted-queues-letter-ids.md) |
| `merge-imports-queue-deletion` | Fixed | [A merge brought the other cluster's DeleteQueue, and completed jobs ran again](bugs/merge-imports-queue-deletion.md) |
| `merge-keeps-earlier-stage` | Fixed | [A merge kept a job's earlier stage](bugs/merge-keeps-earlier-stage.md) |
| `merge-leaves-gap-in-order-key` | Fixed in part | [A merge ran a key's older job again, and left out the newer](bugs/merge-leaves-gap-in-order-key.md) |
| `merge-lifts-backups-pause` | Fixed | [A merge into a paused queue dropped the backup's paused types](bugs/merge-lifts-backups-pause.md) |
| `merge-reruns-recorded-ticks` | Fixed | [A merge ran jobs twice where only a record showed their completion](bugs/merge-reruns-recorded-ticks.md) |
| `merge-reruns-remembered-ticks` | Fixed | [A merge ran a schedule's ticks a second time](bugs/merge-reruns-remembered-ticks.md) |
| `misspelt-schedule-reported-deleted` | Fixed | [Deleting a schedule or limit that did not exist said "Deleted."](bugs/misspelt-schedule-reported-deleted.md) |
| `model-misses-look-up-inside-resent-extension` | Fixed | [The model refuses a look-up between an extension and its stale resend](bugs/model-misses-look-up-inside-resent-extension.md) |
| `moved-message-loses-its-id` | Fixed | [Different SQS messages had one MessageId, and a duplicate got a wrong SequenceNumber](bugs/fifo-message-id-repeats.md) |
| `mute-node-stays-ready-and-hangs-calls` | Fixed in part | [A node that hears its peers but cannot send to them stays ready, and hangs every call](bugs/mute-node-stays-ready-and-hangs-calls.md) |
| `mute-node-without-shards-stays-ready` | Fixed | [A node without shards that could not send stayed ready, and hung every call](bugs/mute-node-without-shards-stays-ready.md) |
| `no-workers-metric-misses-queues` | Fixed | [The metrics gave `no_workers` for only 64 queues a node](bugs/no-workers-metric-misses-queues.md) |
| `node-cancel-misses-job-with-null-key` | Fixed | [With `orderKey: null`, a cancel missed the job that the same options had enqueued](bugs/node-cancel-misses-job-with-null-key.md) |
| `node-fails-job-that-ended-in-time` | Fixed | [A Node.js worker failed a quick job if the next handler blocked](bugs/node-fails-job-that-ended-in-time.md) |
| `node-snooze-of-nan-spins` | Fixed | [A snooze of NaN ran its job again at once, without end](bugs/node-snooze-of-nan-spins.md) |
| `node-worker-outruns-its-results` | Fixed | [A Node.js worker took jobs faster than it reported their results](bugs/node-worker-outruns-its-results.md) |
| `null-in-admin-call-stops-workers` | Fixed | [A null in one Java admin call kept that client's workers from all jobs](bugs/null-in-admin-call-stops-workers.md) |
| `ok-to-stop-with-cut-link` | Fixed | [`ok-to-stop` said "ok" though the nodes that were left could not reach each other](bugs/ok-to-stop-with-cut-link.md) |
| `old-backup-drops-tenants` | Fixed | [Release 0.2.0's backup dropped tenants and priorities in silence](bugs/old-backup-drops-tenants.md) |
| `old-leader-holds-up-mistaken-roll` | Open | [A roll from too old a format can stop at its last old node](bugs/old-leader-holds-up-mistaken-roll.md) |
| `old-leader-refuses-salvaged-shards-cursor` | Fixed | [A leader at 0.3.0 refused the cursors of a shard that was ever salvaged](bugs/old-leader-refuses-salvaged-shards-cursor.md) |
| `ordered-backlog-shows-no-age` | Fixed | [A backlog behind an order key had an age of zero](bugs/ordered-backlog-shows-no-age.md) |
| `ordered-jobs-pass-queue-quota` | Fixed | [Ordered jobs passed a queue's quota](bugs/ordered-jobs-pass-queue-quota.md) |
| `overrun-leaves-children` | Fixed | [A command's background process outlived its job](bugs/overrun-leaves-children.md) |
| `own-certificates-stop-working` | Fixed | [Ed25519 and P-521 certificates stopped working, and a half-closed TLS caller got no reply](bugs/own-certificates-stop-working.md) |
| `path-proxy-cancels-another-job` | Fixed | [Behind nginx with a path, a cancel removed another job](bugs/path-proxy-cancels-another-job.md) |
| `paused-machine-runs-jobs-early` | Fixed in part | [A paused machine made delayed jobs run early](bugs/paused-machine-runs-jobs-early.md) |
| `paused-node-sends-by-old-settings` | Fixed | [A node that had been paused sent SQS messages by old settings](bugs/paused-node-sends-by-old-settings.md) |
| `pipelined-enqueues-change-order` | Fixed | [Pipelined enqueues changed order](bugs/pipelined-enqueues-change-order.md) |
| `pipelined-fifo-sends-change-order` | Fixed | [Pipelined sends to a new FIFO queue changed order](bugs/pipelined-fifo-sends-change-order.md) |
| `purge-ends-early-at-salvage` | Fixed | [A purge, redrive or listing that spanned a salvage ended early](bugs/purge-ends-early-at-salvage.md) |
| `purged-fifo-group-stays-blocked` | Fixed | [A purged FIFO message still blocked its group](bugs/purged-fifo-group-stays-blocked.md) |
| `purged-record-has-first-payloads-times` | Fixed | [A purged job's record had the times of its first payload](bugs/purged-record-has-first-payloads-times.md) |
| `python-failure-from-child-breaks-pool` | Fixed | [A Python `JobFailure` from a child process broke the handler's pool](bugs/python-failure-from-child-breaks-pool.md) |
| `python-native-call-loses-lease` | Open | [Handlers that kept the interpreter busy lost their leases](bugs/busy-interpreter-loses-leases.md) |
| `python-stalls-after-a-restart` | Fixed | [After a rolling restart, a Python enqueue took most of a minute](bugs/python-stalls-after-a-restart.md) |
| `python-worker-stops-renewing` | Fixed | [A Python worker stopped renewing leases for good](bugs/python-worker-stops-renewing.md) |
| `rate-late-after-hand-back` | Fixed in part | [An unused rate held a job for two seconds when its shard went back to a restarted node](bugs/rate-late-after-hand-back.md) |
| `rate-late-after-split` | Open | [After a split, an idle rate of one a second holds a job for two seconds](bugs/rate-late-after-split.md) |
| `rated-type-starves-at-lone-poller` | Open | [At a lone poller, a type with a rate falls behind a slow one](bugs/rated-type-starves-at-lone-poller.md) |
| `record-lacks-worker` | Fixed | [A job that completed just as `keep_finished_ms` was set had no worker in its record](bugs/record-lacks-worker.md) |
| `recorded-lease-passes-for-start` | Fixed | [A limited job that went back unseen is spared by a later expiry](bugs/recorded-lease-passes-for-start.md) |
| `recreated-fifo-queue-drops-messages` | Fixed in part | [A queue that was created again dropped messages](bugs/recreated-fifo-queue-drops-messages.md) |
| `recreated-standard-queue-drops-messages` | Fixed in part | [A queue that was created again dropped messages](bugs/recreated-fifo-queue-drops-messages.md) |
| `redrive-restores-older-edit` | Fixed | [A redrive made the recipe for ordered edits write the older text](bugs/redrive-restores-older-edit.md) |
| `redrive-starts-replaced-payload` | Fixed in part | [A redrive ran an ID's older payload, and left the newest dead](bugs/redrive-starts-replaced-payload.md) |
| `removal-ignores-damaged-record` | Fixed | [A removal did not wait for a damaged record](bugs/removal-ignores-damaged-record.md) |
| `removed-token-stays-in-force` | Fixed | [A token that `token remove` had removed stayed in force](bugs/removed-token-stays-in-force.md) |
| `repeated-dead-ids-kill-nodes` | Fixed | [One redrive killed two of three nodes, if IDs had died often](bugs/repeated-dead-ids-kill-nodes.md) |
| `replaced-node-splits-the-cluster` | Fixed | [A replaced node that was only frozen split the cluster](bugs/replaced-node-splits-the-cluster.md) |
| `replaced-payloads-fill-queue-quota` | Fixed | [Replaced payloads filled a queue's quota](bugs/replaced-payloads-fill-queue-quota.md) |
| `replaced-process-stops-its-successor` | Fixed | [A frozen node that woke stopped its successor, and then stopped too](bugs/replaced-process-stops-its-successor.md) |
| `restart-stops-type-at-lone-poller` | Fixed | [After a restart, a lone poller got no job of a type until its long jobs ended](bugs/restart-stops-type-at-lone-poller.md) |
| `resting-poller-starves-types-and-tenants` | Fixed in part | [A poller that rested for over 5 s got the same types and tenant each time](bugs/resting-poller-starves-types-and-tenants.md) |
| `restore-breaks-held-format` | Fixed | [A restore stored a field of format 6 in a cluster held at 5](bugs/restore-breaks-held-format.md) |
| `restore-drops-job-beside-salvaged-letter` | Fixed in part | [A restore dropped a waiting job beside a salvaged letter of a later edit](bugs/restore-drops-job-beside-salvaged-letter.md) |
| `restore-drops-letter-beside-salvaged-id` | Fixed in part | [A restore dropped a dead letter beside a salvaged remembered ID](bugs/restore-drops-letter-beside-salvaged-id.md) |
| `resumed-restore-skips-jobs-after-deleted-queue` | Fixed | [A restore that a merge finished skipped jobs, if the source had deleted an SQS queue](bugs/resumed-restore-skips-jobs-after-deleted-queue.md) |
| `resumed-restore-skips-missing-jobs` | Fixed | [A resumed restore reported jobs that it had left out](bugs/resumed-restore-skips-missing-jobs.md) |
| `retry-now-ends-carried-lease` | Fixed | [After a salvage or a restore, `retry-now` started jobs that still ran](bugs/retry-now-ends-carried-lease.md) |
| `retry-now-ends-delay-after-disasters` | Fixed | [After salvages and a merge, retry-now ended the delay of a new payload](bugs/retry-now-ends-delay-after-disasters.md) |
| `returning-node-shows-older-jobs-result` | Fixed | [A node that was away shows an older job's result](bugs/returning-node-shows-older-jobs-result.md) |
| `salvage-buries-jobs-without-payload` | Fixed in part | [A salvage made dead letters of jobs with no payload](bugs/salvage-buries-jobs-without-payload.md) |
| `salvage-deletes-displaced-letter` | Fixed | [A salvage deleted a dead letter that a merge had displaced](bugs/salvage-deletes-displaced-letter.md) |
| `salvage-drops-edit-that-goes-back` | Fixed in part | [A salvage dropped the newest edit of a batch, if it equalled an earlier one](bugs/salvage-drops-edit-that-goes-back.md) |
| `salvage-forgets-edit-in-force` | Fixed | [A salvaged shard served for a second by a map from before a confirmed edit](bugs/salvage-forgets-edit-in-force.md) |
| `salvage-gives-edit-to-other-job` | Fixed | [A salvage gave an edit to an older job with its ID](bugs/salvage-gives-edit-to-other-job.md) |
| `salvage-keeps-older-edit` | Fixed | [A salvage kept the older of two edits](bugs/salvage-keeps-older-edit.md) |
| `salvage-of-cut-index-shows-older-results` | Fixed | [After a salvage of an index that was out of date, look-ups gave older jobs' results](bugs/salvage-of-cut-index-shows-older-results.md) |
| `salvage-pins-raised-fifo-delay` | Fixed | [After a salvage, a FIFO delay that had been raised could not be lowered](bugs/salvage-pins-raised-fifo-delay.md) |
| `salvage-runs-letters-first-payload` | Open | [A salvage runs the first payload of a dead letter that was edited before format 6](bugs/salvage-runs-letters-first-payload.md) |
| `salvage-runs-replaced-edit` | Fixed in part | [A salvage ran a replaced edit of a job that had ended](bugs/salvage-runs-replaced-edit.md) |
| `salvage-scrambles-order` | Fixed | [A salvage scrambled an order key, and dropped results](bugs/salvage-scrambles-order.md) |
| `salvage-shows-older-jobs-result` | Fixed | [After a salvage, a look-up gave an older job's result](bugs/salvage-shows-older-jobs-result.md) |
| `salvage-shows-result-behind-damage` | Fixed | [After a salvage, an older job's result stood in for a damaged one](bugs/salvage-shows-result-behind-damage.md) |
| `scripts-merge-letter-that-aged-out` | Open | [A script merges a job whose dead letter has just aged out, and the model refuses its return](bugs/scripts-merge-letter-that-aged-out.md) |
| `second-merge-reruns-failed-payload` | Fixed | [A second merge ran a replaced payload, if that had failed once](bugs/second-merge-reruns-failed-payload.md) |
| `second-merge-reruns-replaced-payload` | Fixed in part | [A second merge ran a replaced payload after its replacement](bugs/second-merge-reruns-replaced-payload.md) |
| `second-salvage-revives-replaced-payload` | Fixed | [A second salvage made a dead letter of a replaced payload](bugs/second-salvage-revives-replaced-payload.md) |
| `shared-limit-doubles-across-queues` | Fixed | [A shared limit was multiplied by the queues that named it](bugs/shared-limit-doubles-across-queues.md) |
| `short-lease-passes-slow-rate` | Fixed | [A lease that ran out while it was being recorded passed a slow rate](bugs/short-lease-passes-slow-rate.md) |
| `short-timeout-drops-outcomes` | Fixed | [With a short timeout, Node.js and Python workers dropped outcomes](bugs/short-timeout-drops-outcomes.md) |
| `slewing-clock-drags-its-peer` | Fixed in part | [With a peer down, one slewing clock took the sound node along](bugs/slewing-clock-drags-its-peer.md) |
| `slow-clock-at-restart-runs-jobs-early` | Fixed | [One slow clock at a restart made jobs run and expire early](bugs/slow-clock-at-restart-runs-jobs-early.md) |
| `spared-java-worker-burns-backlog` | Fixed | [A Java worker that failed one type was no longer spared it, if its peers' jobs took seconds](bugs/spared-java-worker-burns-backlog.md) |
| `spared-lone-worker-holds-good-jobs` | Open | [A spared worker that is left alone holds up good jobs](bugs/spared-lone-worker-holds-good-jobs.md) |
| `spared-pollers-pass-for-reserve` | Open | [Broken pollers' idle slots pass for the reserve](bugs/spared-pollers-pass-for-reserve.md) |
| `split-after-many-batches-kills-nodes` | Fixed | [Adding a node killed the others, after many producers had sent large batches](bugs/split-after-many-batches-kills-nodes.md) |
| `split-after-sqs-duplicates-kills-node` | Fixed | [After many duplicate SQS sends, a split killed the new shard's leader](bugs/split-after-sqs-duplicates-kills-node.md) |
| `split-kills-node-with-smaller-quota` | Fixed | [A split killed a node with a smaller quota than its peers](bugs/split-kills-node-with-smaller-quota.md) |
| `split-leaves-results-unmendable` | Fixed | [A table of results that was damaged after a split could not be mended](bugs/split-leaves-results-unmendable.md) |
| `sqs-differs-in-unlisted-ways` | Fixed, but for one listed difference | [Five differences from SQS were not listed](bugs/sqs-differs-in-unlisted-ways.md) |
| `sqs-retry-gets-another-messages-id` | Fixed | [An SDK's retry can get another message's `MessageId`](bugs/sqs-retry-gets-another-messages-id.md) |
| `sqs-url-behind-proxy` | Fixed | [Behind a proxy that ends TLS, a queue's URL started with http](bugs/sqs-url-behind-proxy.md) |
| `starred-queue-has-no-worker` | Fixed | [A queue named like a pattern took jobs, but no worker](bugs/starred-queue-has-no-worker.md) |
| `stepped-redrive-hides-silent-shard` | Fixed | [Beside a silent shard, a redrive in steps never ended](bugs/stepped-redrive-hides-silent-shard.md) |
| `stopped-shard-holds-up-java-results` | Fixed | [A stopped shard held up a Java worker's large results for sound shards](bugs/stopped-shard-holds-up-java-results.md) |
| `stray-removal-passes-for-finish` | Fixed | [After an accepted loss, jobs that a split had taken were removed as finished](bugs/stray-removal-passes-for-finish.md) |
| `survivors-edited-jobs-never-run` | Fixed | [After `accept-risk`, a survivor's edited jobs never ran](bugs/survivors-edited-jobs-never-run.md) |
| `thin-link-catch-up-resends-pages` | Fixed | [A catch-up over a thin link sent everything five times](bugs/thin-link-catch-up-resends-pages.md) |
| `thin-uplink-worker-outruns-results` | Fixed | [On a slow uplink, a worker with large results completed hardly any job](bugs/thin-uplink-worker-outruns-results.md) |
| `token-edit-locks-node-out` | Fixed | [An edit of the tokens locked the node out of their file](bugs/token-edit-locks-node-out.md) |
| `two-one-way-cuts-turn-clients-away` | Open | [With two one-way cuts, a node that could serve turns its clients away](bugs/two-one-way-cuts-turn-clients-away.md) |
| `two-resting-pollers-starve-types` | Fixed | [Two resting pollers with different lists got the same type each time](bugs/two-resting-pollers-starve-types.md) |
| `underscore-host-loses-https` | Fixed | [HTTPS callers could not name a host with an underscore](bugs/underscore-host-loses-https.md) |
| `undone-purge-runs-snoozed-jobs-early` | Fixed | [The manual's way to undo a purge ran snoozed jobs early](bugs/undone-purge-runs-snoozed-jobs-early.md) |
| `unread-replies-kill-node` | Fixed | [Slow readers of large replies killed a small node](bugs/unread-replies-kill-node.md) |
| `wide-damage-kills-node` | Fixed | [Wide damage to spill files ran a node out of memory](bugs/wide-damage-kills-node.md) |
| `work-completes-failed-setsid-command` | Fixed | [`work` completed the job of a failing command that used `setsid`](bugs/work-completes-failed-setsid-command.md) |
| `work-drops-exported-shell-options` | Fixed | [`work` dropped exported shell options, so a failing script's job was completed](bugs/work-drops-exported-shell-options.md) |
| `work-fails-command-that-signals-its-group` | Fixed | [`work` failed a command that signalled its own process group](bugs/work-fails-command-that-signals-its-group.md) |
| `work-saves-part-of-a-result` | Fixed | [`work --result` saved part of a result](bugs/work-saves-part-of-a-result.md) |
| `worker-keeps-old-authority` | Fixed | [After the authority was replaced, a running worker stopped for good in silence](bugs/worker-keeps-old-authority.md) |
| `worker-stop-behind-nginx-buries-jobs` | Fixed | [Behind nginx, a worker's clean stop cost a job that it never started an attempt](bugs/worker-stop-behind-nginx-buries-jobs.md) |
| `worker-with-removed-token-idles` | Fixed | [A Java worker whose token was removed idled in silence](bugs/worker-with-removed-token-idles.md) |
| `written-off-dispatcher-doubles-recorded-lease` | Fixed | [A written-off dispatcher started jobs whose leases were recorded](bugs/written-off-dispatcher-doubles-recorded-lease.md) |

## The numbered list

These numbers are a later series than those of [the earlier account](known-bugs-account.md).

| Number | What it was | Fate | Entries |
|---|---|---|---|
| K1 | If cluster time goes back by over a second, a purge or its late copy can delete jobs that were saved after its bound | Fixed | [removal-bounds](removal-bounds.md) |
| K2 | A late copy of a purge deletes jobs that were restored or salvaged after the purge succeeded | Fixed | [removal-bounds](removal-bounds.md) |
| K3 | A held-up HTTP cancel with no key deletes a newer job of that ID. A held-up bare `run_again` puts an old payload over a confirmed newer one | Fixed in part | [delayed-http-copy-looks-new](bugs/delayed-http-copy-looks-new.md) |
| K4 | An `accept-risk` also covers a second loss of disks, for up to a minute more, and no operator is asked | Fixed | [one-acceptance](one-acceptance.md) |
| K5 | In the run at 450,000 jobs/s, 143,873 saved jobs were unfinished at the end and were never checked off | Open | [small-machines](small-machines.md) |
| K6 | A backup that a 0.2.0 client takes drops every job's tenant and priority, and says nothing | Fixed | [old-backup-drops-tenants](bugs/old-backup-drops-tenants.md) |
| K7 | A dry redrive counts an ID twice if its first dead letter is deleted or ages out meanwhile | Fixed in part | [dry-redrive-beside-deletion](bugs/dry-redrive-beside-deletion.md) |
| K8 | A `concurrency` that is lifted and set again within 400 ms misses a cancelled job that still runs, and is passed | Fixed | [new-limit-misses-removed-job](bugs/new-limit-misses-removed-job.md) |
| K9 | A new `concurrency` misses a job's second run if the first run's worker finishes the job in that run's first second | Fixed | [new-limit-misses-removed-job](bugs/new-limit-misses-removed-job.md) |
| K10 | A job that completes just as `keep_finished_ms` is set has a record with no result | Fixed | [three-rare-answers](bugs/three-rare-answers.md) |
| K11 | `GetQueueUrl` says that a used queue does not exist, if its jobs came and went just before a change of leader, or while the control group was down | Fixed | [sqs-drained-queue-vanishes](bugs/sqs-drained-queue-vanishes.md) |
| K12 | A drained queue also vanishes in a restore | Fixed in part | [sqs-drained-queue-vanishes](bugs/sqs-drained-queue-vanishes.md) |
| K13 | A backup forgets a remembered ID whose dead letter is deleted or ages out while it runs | Fixed | [reference-model](reference-model.md) |
| K14 | With no fault, a lease runs out and costs no attempt | Fixed | [checks-reviewed](checks-reviewed.md) |
| K15 | After the issuer changes, a late answer of the old one can let more jobs start in a second than the rate | Fixed | [overtaken-issuer-forgets-starts](bugs/overtaken-issuer-forgets-starts.md) |
| K16 | `chaos` once saw four jobs run under a `concurrency` of three, as a queue moved back after a restart | Was fixed already | [four-jobs-under-a-limit-of-three](bugs/four-jobs-under-a-limit-of-three.md) |
| K17 | Statistics gave 513 dead letters while the listing had 929 | A likely cause is fixed | [deposed-leader-gives-counts](bugs/deposed-leader-gives-counts.md) |
| K18 | A waiting look-up can show a job as unfinished though it ended during the wait | Fixed | [outside-check](outside-check.md) |
| K19 | After all of a queue's dispatchers restart, slow or hung types get the cause `workers_busy`, whose advice is wrong | Fixed | [history](history.md) |
| K20 | Counts by type are stale, and not marked so, while a disk hangs or is full | Fixed in part | [old-counts-are-not-marked](bugs/old-counts-are-not-marked.md) |
| K21 | Past the budget of `LeftLeases`, a lease that has ended still shows as `leased`, and the list of workers omits it | Fixed | [spilled-leases-past-budget-never-end](bugs/spilled-leases-past-budget-never-end.md) |
| K22 | `/v1/history` can answer with a gap, or without its last two samples, and does not say so | Fixed | [returning-node-gives-old-history](bugs/returning-node-gives-old-history.md) |
| K23 | A good job can be charged for another's crash: if its dispatcher missed the worker's notice of other sources, or if one process has two workers on one queue | Fixed | [suspects-charged-across-a-drain](bugs/suspects-charged-across-a-drain.md) |
| K24 | After over 65,000 words of endings in two minutes, a resent expiry takes effect twice, so a snoozed job can run early | Fixed | [resent-expiry](bugs/resent-expiry.md) |
| K25 | An ID that a cancel freed is held again by an old dead letter, once the next job of that ID has finished or `remember_ms` is raised | Fixed | [reference-model](reference-model.md) |
| K26 | An SQS send that was answered as a duplicate can still make a message, if an earlier try arrives after the ID is free | Fixed | [checks-reviewed](checks-reviewed.md) |
| K27 | Finishing a restore with `--merge` runs finished jobs again: those of the last part, and after a purge any of that type | Fixed in part | [resumed-restore-reruns-jobs](bugs/resumed-restore-reruns-jobs.md) |
| K28 | A restored cluster lacked the job of a schedule's last tick but one before the backup | A likely cause is fixed | [backup-drops-owed-ticks](bugs/backup-drops-owed-ticks.md) |
| K29 | Two runs of `many-types.json` started jobs and retries early | Open | [stepped-clock-looks-early](bugs/stepped-clock-looks-early.md) |
| K30 | Jobs reached a poller about 0.6 s after their expiry | A likely cause is fixed | [started-job-expires](bugs/started-job-expires.md) |
| K31 | One starved run of `chaos` saw a job start 1.14 s after its shard lost its majority, where the rule allows 1 s | Fixed | [jobs-start-after-majority-is-lost](bugs/jobs-start-after-majority-is-lost.md) |
| K32 | The Node.js and Python clients report too few removed jobs if a reply is lost | Fixed |  |
| K33 | A FIFO send that is a duplicate, or is repeated after a failover, can get a higher `SequenceNumber` than its message has | Fixed |  |
| K34 | At format 4: a queue's quota is inexact, a split counts jobs twice, an SQS retry can make a second message, a repeated `PurgeQueue` is not recognised, a new `concurrency` misses purged jobs past 1,024, a loss in a split makes dead letters of new jobs, and a merge brings finished jobs back | Fixed | [format-4-still-served](bugs/format-4-still-served.md) |
| K35 | Any certificate from the authority passes as a node's, and none can be revoked | Stated limit | [known-bugs-account](known-bugs-account.md) |
| K36 | Every token can read the cluster map, with every node's address and every queue's policy | Stated limit | [every-token-reads-the-map](bugs/every-token-reads-the-map.md) |
| K37 | A caller with no token can stall SQS bodies, and so get signed large requests on new connections refused with 503 | Fixed | [unsigned-request-stops-http](bugs/unsigned-request-stops-http.md) |
| K38 | One queue's slow senders or readers can hold up other queues: large native frames for 20 s each, and large HTTP bodies and replies once the temporary file is full or unwritable | Fixed in part | [slow-callers-hold-up-other-tokens](bugs/slow-callers-hold-up-other-tokens.md) |
| K39 | With one node down and a second killed and restarted, their shards take no jobs, though two intact copies are up | Open | [killed-node-waits-for-peer](bugs/killed-node-waits-for-peer.md) |
| K40 | Thousands of leases under a `concurrency` fill dispatch memory, and other queues get no jobs | Fixed | [limited-leases-fill-dispatcher](bugs/limited-leases-fill-dispatcher.md) |
| K41 | A program that keeps taking disk room uses up the ballast, and all calls wait | Open | [index-room-is-taken](bugs/index-room-is-taken.md) |
| K42 | A program that fills the disk once, slowly, and exits stalls a node that still has 10 MB of ballast | Fixed | [index-room-is-taken](bugs/index-room-is-taken.md) |
| K43 | If root fills ext4's reserve, a node that is not root cannot drain | Open | [reserved-blocks-stop-draining](bugs/reserved-blocks-stop-draining.md) |
| K44 | A shard stops if its majority needs a full replica that lacks jobs | Open | [full-majority-lacks-jobs](bugs/full-majority-lacks-jobs.md) |
| K45 | A shard stops if a new leader's uncommitted entries do not fit a full follower's shrunken log | Fixed in part | [tail-outgrows-shrunken-log](bugs/tail-outgrows-shrunken-log.md) |
| K46 | A full follower that its shard needs takes the jobs in flight until its log fills, and the shard stalls | Fixed | [full-majority-lacks-jobs](bugs/full-majority-lacks-jobs.md) |
| K47 | Draining can still stop if small spills use up the inodes, or if a quota above 16 GB is lowered to just over what the node holds | Fixed | [no-inodes-stops-draining](bugs/no-inodes-stops-draining.md), [restart-on-full-disk](bugs/restart-on-full-disk.md) |
| K48 | A leader that is over twice its memory budget on a disk with no room stops until there is some | Open | [full-disk-fills-memory](bugs/full-disk-fills-memory.md) |
| K49 | HTTP workers stay at nodes that hold the majority of only one shard | Fixed in part | [workers-stay-at-cut-off-node](bugs/workers-stay-at-cut-off-node.md) |
| K50 | After `accept-risk`, the only survivor's intact jobs become salvaged dead letters if it led while its disk lagged. 6dc3f893 brought this in | Fixed in part | [lagging-survivor-is-salvaged](bugs/lagging-survivor-is-salvaged.md) |
| K51 | At format 4, a purge of tens of thousands of running jobs under a `concurrency` stops a node | Fixed | [format-4-still-served](bugs/format-4-still-served.md) |
| K52 | If a queue's quota is first set or lowered while one shard is silent, every enqueue of that queue is `unknown`, on healthy shards too | Open | [quota-set-beside-silent-shard](bugs/quota-set-beside-silent-shard.md) |
| K53 | One shard with no leader stops every bulk change that needs a bound | Fixed in part | [down-shard-ends-other-leases](bugs/down-shard-ends-other-leases.md), [leaderless-shard-stops-bulk-changes](bugs/leaderless-shard-stops-bulk-changes.md) |
| K54 | The journal says that with one copy, a cut link in a split's last pass stops the child's range | Was fixed already | [cut-link-in-split-stops-range](bugs/cut-link-in-split-stops-range.md) |
| K55 | On busy cores, a backlog of 100,000 types hardly drains, and shards lose their leaders now and then even on quiet ones | Open | [closing-checks](closing-checks.md) |
| K56 | On starved machines a restarted node is not ready in 60 to 90 s, and enqueues time out | Open | [outside-check](outside-check.md) |
| K57 | One node's memory passed its bound at 144 million jobs, which is the brief's hour | Not reproduced | [closing-checks-0.4.0](closing-checks-0.4.0.md) |
| K58 | During a crowd of short-lived clients, and for five minutes after, new Java clients wait, and other clients' resends end as `unknown` | Open | [serials-fill-the-heap](bugs/serials-fill-the-heap.md), [short-lived-clients-kill-nodes](bugs/short-lived-clients-kill-nodes.md) |
| K59 | A catch-up or split can be outrun by the backlog | Open | [split-is-outrun](bugs/split-is-outrun.md) |
| K60 | A node that mends its index starts again by recursion, one level for each damaged block | Fixed | [recursion](recursion.md) |
| K61 | `idle-workers.json` does not start: its 10,000 workers cannot all connect | Open | [fast-path-steps](fast-path-steps.md) |
| K62 | About a hundred busy Node.js or Python workers use up a small node's connections, as each keeps up to 64 | Fixed in part | [node-blocking-handler-expires](bugs/node-blocking-handler-expires.md) |
| K63 | With no fault, a crowded dispatcher leaves a poll empty for over a second while a job waits | Fixed | [crowded-dispatcher-leaves-worker-idle](bugs/crowded-dispatcher-leaves-worker-idle.md) |
| K64 | After a failover, a lone poller is refused a due job for seconds, if a job of that type is still running from before and two polls once came together | Fixed | [lone-poller-is-refused](bugs/lone-poller-is-refused.md) |
| K65 | A job waits over a second beside an idle worker, because a pool of two keeps its last slot | Fixed in part | [lone-poller-is-refused](bugs/lone-poller-is-refused.md) |
| K66 | Healthy jobs wait 3 to 33 s when shards change leader or place on small machines, worst when a zone returns | Open | [late-jobs-on-starved-nodes](bugs/late-jobs-on-starved-nodes.md) |
| K67 | With no fault, healthy jobs waited up to 5.3 s in the hour, and 8.8 s in a shorter run, mostly as a slow node was relieved | Open | [late-jobs-on-starved-nodes](bugs/late-jobs-on-starved-nodes.md) |
| K68 | After a failover or repair with no spare CPU, some healthy jobs start 15 to 25 s late while most are prompt | Fixed in part | [late-answer-moves-queues-twice](bugs/late-answer-moves-queues-twice.md), [late-jobs-on-starved-nodes](bugs/late-jobs-on-starved-nodes.md) |
| K69 | A starved node that takes a shard lets healthy jobs fall 18 s behind | Open | [late-jobs-on-starved-nodes](bugs/late-jobs-on-starved-nodes.md) |
| K70 | The outside check of 0.3.0 saw late offers in all six general runs, up to 1,109 in one | Open | [late-jobs-on-starved-nodes](bugs/late-jobs-on-starved-nodes.md) |
| K71 | After an outage on busy cores, cancels took 7 to 10 s, and one queue drained at one job a second | Open | [late-jobs-on-starved-nodes](bugs/late-jobs-on-starved-nodes.md) |
| K72 | `failover.json` fails: a healthy job waited 1,105 ms after a frozen node came back | Open | [fast-path-steps](fast-path-steps.md) |
| K73 | `many-types.json` fails now and then: the worst healthy type waited 1.5 and 4 s | Open | [fast-path-steps](fast-path-steps.md) |
| K74 | A two-core node that restarts under load delays jobs by up to 10 s | Open | [late-jobs-on-starved-nodes](bugs/late-jobs-on-starved-nodes.md) |
| K75 | Healthy types that stall as others slow down stay under the slow types' limit, and wait about a minute | Fixed | [stall-limits-healthy-types](bugs/stall-limits-healthy-types.md) |
| K76 | Where slow types outnumber the slots, a healthy type waits up to 9.6 s | Fixed in part | [scattered-calls-pass-for-healthy](bugs/scattered-calls-pass-for-healthy.md), [slow-types-outnumber-slots](bugs/slow-types-outnumber-slots.md) |
| K77 | Isolation scenarios fail on fresh seeds: `takeover-paused` 5 of 40, the onset of `brownout` at scale 0.02 14 of 30, `swelling` 1 of 8, `delays` now and then | Open | [pause-holds-healthy-types](bugs/pause-holds-healthy-types.md) |
| K78 | Rare slow types wait 8 to 12 s at p90 where their fair share is under twice their need | Open | [running-types-keep-the-slots](bugs/running-types-keep-the-slots.md), [scattered-calls-pass-for-healthy](bugs/scattered-calls-pass-for-healthy.md) |
| K79 | After a dispatcher restarts, a hung type can take a queue's last free poller, and healthy types fell 38 s behind | Open | [poll-kept-for-unknown-type](bugs/poll-kept-for-unknown-type.md), [restart-gives-reserve-to-hung-type](bugs/restart-gives-reserve-to-hung-type.md) |
| K80 | A good job amid many failing ones of its type waits beside idle workers | Open | [breaker-holds-good-jobs](bugs/breaker-holds-good-jobs.md) |
| K81 | One broken worker in a small fleet, or among pollers, gets its types backed off to a fifth of their rate or less | Fixed in part | [bad-batch-idles-sound-worker](bugs/bad-batch-idles-sound-worker.md), [broken-worker-passes-for-overload](bugs/broken-worker-passes-for-overload.md) |
| K82 | A worker that fails only one type keeps getting it, and uses up jobs' attempts | Fixed in part | [bad-batch-idles-sound-worker](bugs/bad-batch-idles-sound-worker.md), [scattered-calls-pass-for-healthy](bugs/scattered-calls-pass-for-healthy.md) |
| K83 | Quick retries hide a collapsing downstream, and no call succeeds | Fixed | [retries-hide-a-collapse](bugs/retries-hide-a-collapse.md), [scattered-calls-pass-for-healthy](bugs/scattered-calls-pass-for-healthy.md) |
| K84 | Two collapsing downstreams share one limit, and the smaller gets 25% of its best | Open | [collapses-share-a-limit](bugs/collapses-share-a-limit.md) |
| K85 | A downstream that is overloaded from a type's first job is never backed off | Open | [mild-overload-passes-for-normal](bugs/mild-overload-passes-for-normal.md) |
| K86 | A heavy `weight` gets half of its share or less where jobs are long and slots few | Open | [scattered-calls-pass-for-healthy](bugs/scattered-calls-pass-for-healthy.md), [weight-ignored-among-many-types](bugs/weight-ignored-among-many-types.md) |
| K87 | On a queue with several dispatchers, new jobs took 291 of 485 starts ahead of an old backlog | Open | [new-jobs-pass-backlog](bugs/new-jobs-pass-backlog.md) |
| K88 | After a restart or failover, and all the time on starved nodes, new jobs pass a backlog | Open | [new-jobs-pass-backlog](bugs/new-jobs-pass-backlog.md) |
| K89 | Small tenants got 46% of the starts where half was due | Open | [new-jobs-pass-backlog](bugs/new-jobs-pass-backlog.md) |
| K90 | A returned job loses its place in the backlog after a restore, or at format 4 | Fixed | [returned-job-goes-last](bugs/returned-job-goes-last.md) |
| K91 | A job that is edited faster than a pull's round trip can miss every turn | Fixed in part | [edited-job-starves](bugs/edited-job-starves.md) |
| K92 | Under a rate below one a second, a job waits a whole interval though none started: it was given back unstarted, or a link was cut | Fixed | [cut-link-uses-up-slow-start](bugs/cut-link-uses-up-slow-start.md), [unstarted-job-uses-slow-start](bugs/unstarted-job-uses-slow-start.md) |
| K93 | Tens of thousands of types with such rates start slowly, and delayed another queue by 7.4 s | Open | [slow-rate-counts-unused-start](bugs/slow-rate-counts-unused-start.md) |
| K94 | Past 100,000 waiting slow rates, a further type's first job waits | Open | [rate-limit-pins-types](bugs/rate-limit-pins-types.md) |
| K95 | A standing lag of over 250 ms holds back senders of slow types | Open | [lag-holds-slow-types-senders](bugs/lag-holds-slow-types-senders.md) |
| K96 | Slow crash suspects clear slowly on a lone worker: the last started after 51 s | Open | [slow-suspects-clear-slowly](bugs/slow-suspects-clear-slowly.md) |
| K97 | Older waits were never explained: 6 s with two of five nodes isolated; 12 s after a fault; a whole lease after a queue moved; 7.7 s and a needless election at a first spill; delayed jobs 21 s late among 30,000 types; limited jobs 4 s late after a full restart | Open | [known-bugs-account](known-bugs-account.md) |
| K98 | A TLS caller that half-closes after its request gets no reply | Fixed | [own-certificates-stop-working](bugs/own-certificates-stop-working.md) |
| K99 | In a burst of 800 large SQS batches on a busy machine, 95 got 408 | Open | [sqs-burst-refused-for-memory](bugs/sqs-burst-refused-for-memory.md) |
| K100 | A finished job's record that was dropped for room can come back after a failover | Kept as documented | [dropped-record-comes-back](bugs/dropped-record-comes-back.md) |
| K101 | At format 4, `ListQueues` fails past 50,000 types, and an HTTP renewal is refused for a second after a stall, which can cost an attempt | Fixed | [format-4-still-served](bugs/format-4-still-served.md) |
| K102 | A repair whose zone is full puts two of three copies in another zone | Fixed in part | [lost-copy-fits-nowhere](bugs/lost-copy-fits-nowhere.md) |
| K103 | Node.js handlers that block after an `await` can resume together, starve renewals and run twice | Fixed | [busy-interpreter-loses-leases](bugs/busy-interpreter-loses-leases.md) |
| K104 | The dashboard's history keeps 16 queues by name, so a small queue's token sees gaps | Open | [history-omits-small-queues](bugs/history-omits-small-queues.md) |
| K105 | docs/known-issues.md says that it has every open bug, and lacks each row marked No here | Replaced by the README's list |  |
| K106 | Stale texts mislead | Fixed | [known-bugs-account](known-bugs-account.md) |
| K107 | If most of a shard's disks go back to old copies at once, later jobs are lost unnoticed | Stated limit |  |
| K108 | After `accept-risk`, a finished job runs again if every record of its end is lost | Stated limit |  |
| K109 | It also runs again if the record of its end survives behind damage or in set-aside files | Fixed in part | [log-damage-undoes-completions](bugs/log-damage-undoes-completions.md) |
| K110 | Salvaged dead letters may be of finished jobs | Stated limit |  |
| K111 | A shard that lost every copy skips its schedules' ticks of the outage | Fixed in part | [ticks-after-salvage](bugs/ticks-after-salvage.md) |
| K112 | A removed node's disk is salvaged only if its files are copied by hand | Stated limit |  |
| K113 | With one copy, an unreadable block or a flipped bit costs its jobs | Fixed in part | [bad-block-is-never-read-again](bugs/bad-block-is-never-read-again.md) |
| K114 | About 3 times in 10^8, wide damage to a log record is "mended" as one bit | Fixed in part | [wide-damage-mended-as-one-bit](bugs/wide-damage-mended-as-one-bit.md) |
| K115 | A job that hangs at an unnamed poller can run again uncharged | Stated limit |  |
| K116 | An innocent job is charged at its ninth loss in a row, or if its unnamed poller died with a much longer lease of another queue | Stated limit |  |
| K117 | A job that never reached its worker is charged, if that client never returns | Stated limit |  |
| K118 | A new expiry policy spares jobs that had gone to a worker and never began | Stated limit |  |
| K119 | A held-up bare HTTP edit, redrive, `retry-now` or shortening of a lease takes effect late | Stated limit |  |
| K120 | Workers that do not fit in dispatch memory take turns of seconds | Stated limit |  |
| K121 | Jobs under a `concurrency` stop while half of the hashes have no majority | Stated limit |  |
| K122 | Two nodes that start with different clocks take the earlier, so delayed jobs are late | Stated limit |  |
| K123 | On a link with round trips over 750 ms, a job can start more than a second after its cancel | Stated limit |  |
| K124 | At the quota a failure's error is stored as `[no room]` | Stated limit |  |
| K125 | A damaged upload is restored in part | Stated limit |  |
| K126 | SQS FIFO deduplicates by group and not by queue, and ignores `ReceiveRequestAttemptId` | Stated limit |  |
| K127 | A low job at the front of an order key holds up high ones behind it, by 8 s in one test | Stated limit |  |
| K128 | Disks and backups are not encrypted, and the tokens file holds the secrets | Stated limit |  |
| K129 | `DRAINS_ON_A_FULL_DISK` excuses limited jobs while half of the hashes have no majority | Reviewed | [checks-reviewed](checks-reviewed.md) |
| K130 | The model counts a split in a calm run as a move | Fixed | [checks-reviewed](checks-reviewed.md) |
| K131 | A poll may lose a job to slow reads, whether or not the job is limited | Fixed | [checks-reviewed](checks-reviewed.md) |
| K132 | A busy worker of the same pool, or a back-off, excuses a missed offer | Fixed in part | [lone-poller-is-refused](bugs/lone-poller-is-refused.md), [checks-reviewed](checks-reviewed.md) |
| K133 | A dry redrive beside a deletion may count each dead letter | Reviewed | [checks-reviewed](checks-reviewed.md) |
| K134 | A repeated poll may lose a job and then get it as attempt 2 | Reviewed | [checks-reviewed](checks-reviewed.md) |
| K135 | A 503 to `GetQueueUrl` counts as unknown | Fixed | [checks-reviewed](checks-reviewed.md) |
| K136 | The model was fitted to the product in six rare races: a poll's hold, a second of rest for statistics, any dead letter's hold, a job given back late, a deleted letter's hold, a late rate | Fixed | [checks-reviewed](checks-reviewed.md) |
| K137 | Audits skip a script's late dead letter | Reviewed | [checks-reviewed](checks-reviewed.md) |
| K138 | `chaos` excuses a refused `run_again` while a node is frozen | Fixed | [checks-reviewed](checks-reviewed.md) |
| K139 | `chaos` lets another queue's lease spare an attempt | Reviewed | [checks-reviewed](checks-reviewed.md) |
| K140 | Below format 5 `chaos` sends no tenant, priority or key, and lets a lease lack `priority` | Fixed | [format-4-still-served](bugs/format-4-still-served.md), [checks-reviewed](checks-reviewed.md) |
| K141 | A TLS half-close now expects no reply | Fixed | [own-certificates-stop-working](bugs/own-certificates-stop-working.md), [checks-reviewed](checks-reviewed.md) |
| K142 | `FarCatchUpTest` got a fixed delay once its seed failed. 33070f4d brought the old case back as `soIsOneWhoseDelaysAreUneven`, expected to fail | Reviewed | [checks-reviewed](checks-reviewed.md) |
| K143 | `WorkerCrashTest` takes a culprit's runs from the company that it had, not from a fixed list | Reviewed | [checks-reviewed](checks-reviewed.md) |
| K144 | `SlowNodesTest` got a graver harm and 30 s more | Reviewed | [checks-reviewed](checks-reviewed.md) |
| K145 | `bench` judges a keyed job's wait in the window where it began | Reviewed | [checks-reviewed](checks-reviewed.md) |
| K146 | `MovedHangTest` allows 1.1 s, not 1 | Reviewed | [checks-reviewed](checks-reviewed.md) |
| K147 | `IsolationTest`'s two expected failures run 12 seeds, as one began to pass on its three | Reviewed | [checks-reviewed](checks-reviewed.md) |
| K148 | The model's quick run stops once all pairs have met, and skips scripts with no new pair | Reviewed | [checks-reviewed](checks-reviewed.md) |
| K149 | `check-upgrades.py` compares an error's code, not its text | Reviewed | [checks-reviewed](checks-reviewed.md) |
| K150 | The beat's bound of 2.1 ms; `RelayRig.enqueue`; `aConnectionThatKeepsMoving`; a snoozed job's place; `large-payloads-tight`; the scripts of seeds that once failed | Was fixed already |  |
| K151 | A backup may forget an ID | Open |  |
| K152 | One `accept-risk` covers a second loss | Open |  |
| K153 | An unnamed poller's job is charged beside a much longer lease | Open |  |
| K154 | A key waits behind its low job, or for a lease that never arrived | Open |  |
| K155 | New jobs pass a backlog on starved nodes | Open |  |
| K156 | Four sentences, among them that a change of limits holds a rate back for a second, and that an unrecorded lease counts as never given | Open |  |
| K157 | `LateStartTest.aWorkerThatWasPausedSkipsWhatWasCancelledMeanwhile` | Open |  |
| K158 | Sweeps of fresh seeds | Open | [checks-reviewed](checks-reviewed.md) |
| K159 | `scripts/check-upgrades.py`, `scripts/rolling-upgrade` | Open | [checks-reviewed](checks-reviewed.md) |
| K160 | Seeded tests that depend on their seeds | Open | [checks-reviewed](checks-reviewed.md) |
| K161 | `QueueQuotaFaultsTest` | Not reproduced | [checks-reviewed](checks-reviewed.md) |
| K162 | Reproductions on real processes | Open | [checks-reviewed](checks-reviewed.md) |
| K163 | The dashboard's chart labels; the Python driver's SIGTERM | Was fixed already |  |
| K164 | `ChaosCommandTest` and `scripts/rolling-upgrade` waive `prompt`, `crash-isolation`, `no-rerun` and `pause-holds` | Open |  |
| K165 | The model misses the planted `replaced-payload-still-starts`, `lease-past-horizon` and `shared-loss-charged`, and finds `lookup-during-redrive` only after thousands of scripts | Fixed in part | [checks-reviewed](checks-reviewed.md) |
| K166 | The simulator never accepts a loss, salvages, keeps one copy, runs an older node or checks a rate | Fixed in part |  |
| K167 | The last outside check left out power cuts, upgrades, backups, TLS, tokens, wrong clocks, the Node.js and Python clients, wide queues, and faults above 1,000 jobs/s. 0b04fe73 came after it and after the sweeps | Open |  |
| K168 | Some fixes have no test of their own: a tick after its schedule's deletion, bugs/evicted-type-frees-shared-slots.md, a split's wait for memory, failed reads of the index, and the second fix of bugs/node-batch-starves-renewals.md | Fixed in part | [evicted-type-frees-shared-slots](bugs/evicted-type-frees-shared-slots.md) |
| K169 | The journal records no run of the ballast on XFS, of Docker, a kubelet or a real cgroup, or of SQS FIFO against AWS. Parts of the consensus argument are unproved | Open |  |
| K170 | With no fault, a job under a rate of 1 and a `concurrency` misses its second | Fixed | [unstarted-job-uses-slow-start](bugs/unstarted-job-uses-slow-start.md) |
| K171 | A link that is cut in one direction can stop limited jobs for up to 5 s | Fixed | [cut-link-stops-limited-jobs](bugs/cut-link-stops-limited-jobs.md) |
| K172 | Thousands of workers that each name their own long list of types are refused | Was fixed already | [many-names](many-names.md) |
| K173 | A node whose quota was lowered below what it holds can grow further past it while it drains | Fixed in part | [smaller-quota-stops-draining](bugs/smaller-quota-stops-draining.md) |
