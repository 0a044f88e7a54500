# Bugs

Each entry says who found it, how it showed, its cause, its fix and its test. [Known issues](../../README.md#known-issues) lists those that are open.

- [A purge that was hung up on ran later, and deleted newer jobs](abandoned-purge-deletes-later-jobs.md)
- [The guards against abandoned requests refused too much](abandoned-request-guards-refuse-too-much.md)
- [After `accept-risk`, a survivor lacked a job that had been moved twice](abridged-move-loses-job.md)
- [With its standby away, a drained primary regains only part of its room](absent-standby-keeps-half-the-disk.md)
- [A request with a whole URL got 404](absolute-url-is-not-found.md)
- [`accept-risk` said "no longer waits" of a shard that still did](accept-risk-claims-too-much.md)
- [After `accept-risk` on damaged logs, edited jobs had other jobs' records](accept-risk-gives-edited-jobs-others-records.md)
- [One `accept-risk` also covered the next loss](acceptance-covers-next-loss.md)
- [After an accepted loss, jobs that were cancelled while they ran came back](accepted-loss-reruns-cancelled-running-jobs.md)
- [An Active Job retry was dropped as a duplicate](active-job-retry-is-dropped.md)
- [An Active Job retry left its batch, its order key and its tenant](active-job-retry-leaves-its-batch.md)
- [An Active Job retry with the same arguments lost its place in its order key](active-job-retry-leaves-its-key.md)
- [A gateway went on with an extension that it had answered, and cut a later lease short](answered-extend-goes-on-and-shortens-lease.md)
- [Any certificate from the authority passed as a node's](any-certificate-passes-as-a-nodes.md)
- [A job that was redriven during a backup was restored with a false dead letter](backup-doubles-redriven-job.md)
- [A backup of a cluster at its quota dropped the ticks that it owed](backup-drops-owed-ticks.md)
- [A backup dropped the ordered jobs of a shard that was salvaged meanwhile](backup-drops-salvaged-ordered-jobs.md)
- [A backup could time out if thousands of ordered jobs completed meanwhile](backup-fails-when-ordered-jobs-finish.md)
- [A backup took a later job with the same ID for an ordered job's successor](backup-follows-reused-id.md)
- [A backup forgot the ID of a dead letter that was deleted meanwhile](backup-forgets-deleted-letters-id.md)
- [A backup could hold a chain's step and its follow-up](backup-forks-chain.md)
- [A backup was not of one moment](backup-is-not-of-one-moment.md)
- [A backup under load left a hole in an order key's line](backup-leaves-gap-in-order-key.md)
- [A backup missed an ordered message that moved to another queue and back](backup-misses-message-moved-back.md)
- [A backup missed messages that moved to their dead-letter queue](backup-misses-moved-messages.md)
- [A backup of grown payloads killed two nodes](backup-of-replaced-payloads.md)
- [A backup left out damaged results, and said nothing](backup-omits-damaged-results.md)
- [A backup took its policies from a cut-off node](backup-takes-stale-policies.md)
- [A backup left a hole in a group whose messages repeat a body](backup-takes-successor-behind-a-gap.md)
- [A backup with large results could not be restored, or killed its node](backup-with-results-cannot-be-restored.md)
- [One batch of bad jobs left a sound worker idle](bad-batch-idles-sound-worker.md)
- [A block that could be read again still cost its jobs (K113)](bad-block-is-never-read-again.md)
- [An unreadable sector in a control file kept a node down](bad-control-sector-keeps-node-down.md)
- [Most mistakes in a node's settings exited 1, which systemd retries for ever](bad-settings-restart-for-ever.md)
- [The ballast grew into the room of an oversized log](ballast-beside-oversized-log.md)
- [On an ext4 with no free block, a node with a damaged log did not start](ballast-pays-for-no-folder.md)
- [One sender's enqueues of an ID swapped at a split](batch-out-of-order-after-split.md)
- [After a failed inner batch, a writer dropped the next part and still finished](batch-writer-drops-part-after-failed-inner-batch.md)
- [Slow senders' files took the descriptors that were kept for the log](body-files-use-descriptors.md)
- [A good job waits among the held jobs of a failing type](breaker-holds-good-jobs.md)
- [A broken worker's failures pass for an overload](broken-worker-passes-for-overload.md)
- [A bulk call started a payload seconds after `run_again` had replaced it](bulk-call-starts-replaced-payload.md)
- [A bulk redrive ran salvaged payloads that had been replaced](bulk-redrive-runs-replaced-payload.md)
- [The BullMQ export dropped a past tick that awaited its retry](bullmq-export-drops-jobs.md)
- [The BullMQ export dropped jobs when two queues became one](bullmq-export-merges-queues-ids.md)
- [Behind nginx, a burst of small jobs stalled the client for a minute](burst-stalls-client-behind-nginx.md)
- [A FIFO queue that is deleted while in use still holds IDs](busy-deleted-queue-still-holds-ids.md)
- [Handlers that kept the interpreter busy lost their leases](busy-interpreter-loses-leases.md)
- [A Ruby worker whose handlers compute holds further jobs unstarted](busy-ruby-worker-holds-jobs-unstarted.md)
- [After `accept-risk`, a parent could call off a child that had taken over](call-off-drops-serving-child.md)
- [Behind nginx, `cancel` denied a removal that it had made](cancel-behind-nginx-denies-its-removal.md)
- [A cancel left an ID held by a dead letter](cancel-leaves-id-held.md)
- [A right to inspect one queue broke cancels in another](cancel-searches-inspected-queues.md)
- [A good job was charged for a crash that a cancelled job caused](cancelled-culprit-kills-good-job.md)
- [A good job was charged for a crash by a cancelled job that had outlasted its lease](cancelled-culprit-outlasts-its-lease.md)
- [An old dead letter held an ID that a cancel had freed](cancelled-id-is-held-again.md)
- [A job that was cancelled while it ran freed its slot at once](cancelled-job-frees-its-slot.md)
- [A cancelled payload started after a later request had been answered](cancelled-payload-starts-after-next-answer.md)
- [A cancelled payload could start after a plain enqueue had taken its ID](cancelled-payload-starts-after-plain-enqueue.md)
- [Under a shared limit, each limited tenant still takes a type's turn](capped-tenants-starve-shared-limit.md)
- [What a node carries from clients to another member has no shared budget](carried-requests-have-no-budget.md)
- [A replica that was catching up as a loss was accepted lacked later jobs](catch-up-misses-jobs-after-loss.md)
- [A returning node ran out of heap as it caught up](catch-up-out-of-memory.md)
- [A returning node fetched every status when a few had changed](catch-up-with-retries.md)
- [A node that caught up by pages lacked the calls of SQS duplicates](caught-up-node-forgets-sqs-duplicates.md)
- [`certs` used only the first authority in `ca.pem`](certs-drops-second-authority.md)
- [A quota that was full of chains' steps never drained](chains-never-drained-at-quota.md)
- [`chaos` did not know that another queue's lease can spare a job](chaos-counts-company-by-queue.md)
- [`chaos` expected a long lease to spare a job again and again](chaos-expects-every-loss-spared.md)
- [`chaos` could refuse sound histories of lost leases](chaos-miscounts-losses.md)
- [`chaos` refused the late rerun of a job that had begun](chaos-refuses-rerun-of-begun-job.md)
- [After a failed sync and a power cut, a whole log passed for damaged](cleared-segment-returns.md)
- [A thread of a worker could die and leave the rest running](client-thread-dies-alone.md)
- [The Node.js and Python clients hid why an enqueue timed out](client-timeout-hides-cause.md)
- [Clients accept a node whose key is revoked](clients-accept-revoked-node.md)
- [The HTTP clients dropped the path of an address](clients-drop-path-prefix.md)
- [A clone that advertised a live node's address stopped that node](clone-stops-live-node.md)
- [A Java bulk operation with a rate never ended if its client was closed](closed-client-hangs-bulk-operation.md)
- [After a planned promotion, jobs ran again whose completions had been confirmed](closed-primary-confirms-outcomes.md)
- [A closed primary renewed leases, while the standby ran the same jobs](closed-primary-renews-leases.md)
- [A closed Python client ran jobs and dropped their outcomes](closed-python-client-runs-jobs.md)
- [On full file systems, completing a batch's parts stopped the cluster](cold-parts-used-up-the-ballast.md)
- [Two collapsing downstreams share one limit](collapses-share-a-limit.md)
- [Room that was kept for a compaction stopped the log for good](compaction-claim-stops-log.md)
- [Compaction gave up the jobs of a block that could not be read](compaction-gives-up-unreadable-jobs.md)
- [A completed job started at a dispatcher that had been written off](completed-job-starts-at-lost-dispatcher.md)
- [A concurrency that was lifted and set again did not count the jobs that started meanwhile](concurrency-set-again-forgets-leases.md)
- [Concurrent listings ran the node out of heap](concurrent-listings.md)
- [Hundreds of different writes of one policy at once timed out](contended-policy-writes-time-out.md)
- [A copy of a data directory could take its node's place](copy-takes-its-nodes-place.md)
- [A queue with 25,000 types gave no counts on a starved node](counts-of-many-types-time-out.md)
- [Counts by type could be just over a second old](counts-over-a-second-old.md)
- [A job was charged, and died, for another job's crash](crash-kills-innocent-job.md)
- [A step beside a weekday ticks on days that Vixie cron would not](cron-unlike-unix.md)
- [A range of days could not start with `SUN`](cron-week-from-sunday.md)
- [After a crowd of new clients, an older payload overwrote a newer one](crowd-reorders-one-id.md)
- [A crowd at the HTTP port used up the descriptors, and the node exited](crowd-uses-up-descriptors.md)
- [A crowded dispatcher left a worker idle beside a due job](crowded-dispatcher-leaves-worker-idle.md)
- [Ctrl-C gave the commands of `work` no grace, and completed jobs half done](ctrl-c-cuts-running-commands-short.md)
- [Over HTTP/1.0, a backup that was cut short looked whole](cut-backup-looks-whole.md)
- [An only copy whose index has gone back can wait for `accept-risk`](cut-index-waits-for-accept-risk.md)
- [One cut link in a split's last pass stopped the child's range](cut-link-in-split-stops-range.md)
- [One cut link left outcomes unanswered](cut-link-leaves-outcomes-unanswered.md)
- [One cut link kept jobs from the pollers at both its ends](cut-link-starves-pollers.md)
- [One cut link stopped limited jobs, and failed the statistics](cut-link-stops-limited-jobs.md)
- [A cut link used up the start of a slow rate](cut-link-uses-up-slow-start.md)
- [A cut-off dispatcher holds its workers' outcomes](cut-off-dispatcher-holds-outcomes.md)
- [A cut-off dispatcher handed out cancelled jobs](cut-off-dispatcher-runs-finished-job.md)
- [Renewals waited 15 s at a cut-off node](cut-off-node-ends-leases.md)
- [A node that had just been cut off gave a stale policy](cut-off-node-gives-stale-policy.md)
- [A cut-off node gave old policies, and took 15 s to refuse new ones](cut-off-node-serves-policies.md)
- [A worker that could reach no node never told its handler that the lease was lost](cut-off-worker-not-told.md)
- [Damage in the last batch, with a power cut, was dropped in silence](damage-taken-for-torn-write.md)
- [An index that had gone back made the node delete its backlog](damaged-index-deletes-backlog.md)
- [A damaged job stopped its order key](damaged-job-holds-its-key.md)
- [One damaged job stopped every job of its type](damaged-job-stops-its-type.md)
- [One damaged job kept its node from being drained](damaged-job-stops-moves.md)
- [One damaged job kept a shard from going on after `accept-risk`](damaged-job-stops-survivor.md)
- [The copy of a damaged log could pass the quota](damaged-log-copy-passes-quota.md)
- [A damaged log on a full disk was cut with no copy](damaged-log-on-full-disk.md)
- [Damaged results stopped the whole cluster](damaged-results-stop-cluster.md)
- [A standby never fetched a damaged job again, and said that nothing was lost](damaged-standby-claims-no-loss.md)
- [The dashboard's Cancel deleted a payload that it had not shown](dashboard-cancels-newer-payload.md)
- [The dashboard misled a new user in a dozen ways](dashboard-faults.md)
- [The dashboard's actions hit what the page had not shown](dashboard-hits-other-jobs.md)
- [Saving a rate in the dashboard undid another operator's concurrency](dashboard-limits-undo-other-change.md)
- [The dashboard's forecasts were wrong, and parts of it could not be used](dashboard-misleads.md)
- [After a restore, a move to a dead-letter queue dropped the message](dead-letter-move-drops-message.md)
- [A shard whose every copy was down raised no critical alert](dead-only-copy-raises-no-alert.md)
- [A debounced edit ran without its delay](debounced-edit-runs-early.md)
- [An HTTP request that is delayed on its way looks like a new one](delayed-http-copy-looks-new.md)
- [Healthy delayed jobs waited seconds while a mass of others fell due](delayed-jobs-wait-among-pulls.md)
- [SQS confirmed a deletion that had been refused](delete-confirmed-but-message-stays.md)
- [A FIFO queue that was deleted while producers sent came back](deleted-queue-comes-back-and-drops-messages.md)
- [A deposed leader's counts passed for whole ones (K17)](deposed-leader-gives-counts.md)
- [After `node remove`, `dev` could not open its directory again](dev-cannot-reopen-after-remove.md)
- [One stopped shard ended a worker's leases on the others](down-shard-ends-other-leases.md)
- [One blip of a downstream left sound pollers idle](downstream-blip-idles-sound-pollers.md)
- [`node drain --wait` never ended on three nodes](drain-waits-for-ever.md)
- [Jobs waited beside a drained dispatcher when the only other one crashed](drained-dispatcher-stands-by.md)
- [A clock that went wrong in small steps was followed for good](drifting-clock.md)
- [The files of a copy of the cluster passed for its own](drill-files-pass-for-own.md)
- [A record that was dropped for room comes back after a failover](dropped-record-comes-back.md)
- [A dry redrive counts an ID twice beside a deletion](dry-redrive-beside-deletion.md)
- [A restore passed its check, and was then refused halfway](dry-restore-passes-then-fails.md)
- [A node that started before its peers gave up on damaged results](early-start-gives-up-on-results.md)
- [An old payload ran long after it was replaced](edit-between-rounds.md)
- [A job that was often edited never ran at a bulk handler](edited-job-starves-at-bulk-handler.md)
- [A job that was edited often never started](edited-job-starves.md)
- [Follow-ups of edited steps passed a queue's quota](edited-steps-pass-queue-quota.md)
- [An embedded node outlived `close()` on an interrupted thread](embedded-node-outlives-close.md)
- [A node on an empty disk stopped as "replaced" by its own dead run](emptied-node-takes-itself-for-replaced.md)
- [With `remember_ms`, an empty queue stayed at its quota](empty-queue-at-quota.md)
- [An empty node said that it was ready while its replicas were being repaired](empty-voter-says-ready.md)
- [`enqueue` of one job did not say that it might be saved, nor under which ID](enqueue-hides-unknown-id.md)
- [`enqueue` saved one job of a JSON array, and overrode a line's delay of zero](enqueue-misreads-lines.md)
- [Every token could read every queue's policy](every-token-reads-the-map.md)
- [A subscription that both dispatchers evicted came back only after 5 s](evicted-subscription-waits-five-seconds.md)
- [A shared concurrency was exceeded just after a split](evicted-type-frees-shared-slots.md)
- [A blocked job that expired passed on a turn that it never had](expired-job-passes-turn.md)
- [A node whose certificate had run out kept its shards](expired-node-keeps-its-shards.md)
- [The expiry metric went by the wrong authority](expiring-authority-goes-unreported.md)
- [An extension cut a long lease short once its dispatcher had died](extend-shortens-after-failover.md)
- [One failed read destroyed intact jobs](failed-read-erases-jobs.md)
- [After an accepted loss, a replica that was merely far behind is set aside](far-behind-replica-diverges.md)
- [A node that started with its clock ahead dropped its finished jobs](fast-clock-drops-finished-jobs.md)
- [Different SQS messages had one MessageId, and a duplicate got a wrong SequenceNumber](fifo-message-id-repeats.md)
- [A final job started while a part that was back still waited](final-job-missed-a-revived-part.md)
- [Finishing an interrupted restore dropped the types' own policies](finished-restore-drops-type-policies.md)
- [A quiet queue's dead letters raised no alert](first-dead-letters-raise-no-alert.md)
- [An idle shard's first jobs waited for a second commit](first-job-waits-for-second-commit.md)
- [A lower priority's first turn came after more higher jobs than promised](first-lower-priority-turn-is-late.md)
- [A tenant's first concurrency does not recheck late deliveries](first-tenant-limit-starts-held-jobs.md)
- [Java's `flush()` returned before the last enqueue had its result](flush-returns-before-last-result.md)
- [One completion's follow-ups take a queue ten times past its quota](follow-ups-pass-queue-quota.md)
- [Requests that were answered 403 had taken effect](forbidden-yet-done.md)
- [A lease of another cluster could move a job to a dead-letter queue](foreign-lease-moves-job.md)
- [A cluster at format 4 kept eight known faults](format-4-still-served.md)
- [A backup went on in its old format after `raise-format`](format-raised-in-a-backup.md)
- [A lost disk that turned up replaced waiting jobs with their old dead letters](found-disk-buries-waiting-job.md)
- [A lost disk that turned up deleted waiting jobs by their remembered IDs](found-disk-deletes-job-by-expired-id.md)
- [A lost disk that turned up deleted a waiting job](found-disk-deletes-waiting-job.md)
- [A lost disk that turned up replaced new dead letters with old ones](found-disk-replaces-new-dead-letter.md)
- [A lost disk that turned up freed IDs that were remembered for a completion since](found-disk-shortens-remembered-id.md)
- [Four jobs ran under a concurrency of three](four-jobs-under-a-limit-of-three.md)
- [Founding anew crashed nodes that owed a part's end](fresh-start-crashes-on-ended-parts.md)
- [Founding anew started the old shards' jobs](fresh-start-runs-paused-jobs.md)
- [A replica on a full disk applied its log without any bound on memory](full-disk-fills-memory.md)
- [On a disk that another program had filled, jobs that failed again and again stopped all calls](full-index-keeps-old-rows.md)
- [A shard waits when its majority needs a full replica that lacks jobs](full-majority-lacks-jobs.md)
- [A full node could not start once its index was damaged](full-node-cannot-start-anew.md)
- [A full standby never followed a drain that left many finished jobs](full-standby-misses-drain.md)
- [A client never goes round a link that drops only large packets](gateway-keeps-link-that-drops-large-packets.md)
- [A handler that was a generator completed its job without running](generator-handler-completes-job.md)
- [A handler that gave up on a lost lease completed its job](giving-up-completes-job.md)
- [Jobs that waited for a killed Go worker's bulk call started after their expiry](go-bulk-job-starts-after-expiry.md)
- [A panic in a Go bulk call overrode each job's own failure](go-bulk-panic-overrides-own-failures.md)
- [A Go handler that stopped by `context.Cause` completed its job](go-cause-completes-half-done-job.md)
- [A dispatcher that was cut off counts a job as running after it has gone](gone-job-counts-as-running.md)
- [A type's run time and cause were those of workers that had gone](gone-workers-give-run-time.md)
- [A graceful stop charged jobs that no poller had got](graceful-stop-charges-polled-jobs.md)
- [A drain of grown payloads killed every node](grown-payloads-drain.md)
- [Grown payloads ran a listing or a backup out of memory](grown-payloads.md)
- [With tokens, a dispatcher did not hear that a worker has other sources](guard-drops-other-sources.md)
- [Fixed: a caller that closes its sending side got a large reply cut short](half-close-cuts-reply.md)
- [After an accepted loss, a handover let finished jobs run again](handover-abandons-lost-finishes.md)
- [A handover for a slow disk left a cancel in doubt](handover-leaves-cancel-in-doubt.md)
- [A job that hangs at an unnamed poller may be spared its attempt](hang-beside-long-lease.md)
- [Closing the terminal of `work` failed its running jobs](hang-up-fails-jobs.md)
- [While the format was held, a healthy node took itself for replaced](held-node-takes-itself-for-replaced.md)
- [The history could have a gap, and did not say so](history-gap-is-not-marked.md)
- [A small queue among many has no history](history-omits-small-queues.md)
- [An order key that a hook set still merged different IDs](hook-order-key-merges-different-ids.md)
- [A long lease that had ended still held up limited jobs](horizon-outlasts-its-lease.md)
- [Jobs that never end filled a backoff's limit, and their type stopped for 30 s](hung-jobs-fill-backoff-limit.md)
- [Behind a proxy, one renewal at a hung node cost a running job its lease](hung-node-behind-proxy-loses-leases.md)
- [Open: one hung request holds a Go or Ruby client's other enqueues for 30 s](hung-request-holds-go-and-ruby-enqueues.md)
- [Idle nodes passed for short, and hand-overs were called off halfway](idle-nodes-pass-for-short.md)
- [Queues with no worker kept a worker out of a full dispatcher](idle-queues-keep-workers-out.md)
- [While a shard was down, idle HTTP workers left good nodes for silent ones](idle-workers-walk-into-hung-nodes.md)
- [A program that keeps taking room can use up the ballast while the index is written](index-room-is-taken.md)
- [On a full disk, large writes to the index stalled a node that had ballast left](index-works-in-borrowed-room.md)
- [`init` left no audit line, and `DeleteQueue` two](init-is-not-audited.md)
- [After a restore at the same addresses, Java workers stayed idle and said nothing](java-client-outlives-its-cluster.md)
- [Short-lived Java clients stopped plain HTTP enqueues](java-crowd-stops-http-enqueues.md)
- [A Java handler that answered an interrupt by returning completed its job](java-cut-short-completes.md)
- [An interrupted Java enqueue did not name its job](java-interrupted-enqueue-has-no-id.md)
- [An order key merged different IDs](java-order-key-merges-different-ids.md)
- [A Java client's purge did not wait for a cluster that was down](java-purge-does-not-wait-for-cluster.md)
- [A Java worker's renewals waited behind its large results](java-results-hold-up-renewals.md)
- [A Java job was saved with another job's bytes](java-unknown-keeps-buffer.md)
- [A Java worker with large results seemed to outrun its reports](java-worker-outruns-its-results.md)
- [A job that waited in its worker started after its expiry](job-awaiting-thread-starts-after-expiry.md)
- [A job stayed for a minute at a dispatcher that its queue's workers had left](job-stranded-at-left-dispatcher.md)
- [A Java worker failed jobs that only waited for a thread](job-waiting-for-thread-is-charged.md)
- [Jobs started over a second after their shard had lost its majority (K31)](jobs-start-after-majority-is-lost.md)
- [A purge of very many running limited jobs stalls or stops a node](kept-slots-outgrow-entry.md)
- [Some order keys resumed 8 s after others](keys-resume-late.md)
- [A killed HTTP worker's lone job was charged, though no handler had seen it](killed-http-worker-charges-unstarted-job.md)
- [A killed node waits for a peer that is down](killed-node-waits-for-peer.md)
- [A killed `work` left its command a cut payload that looked whole](killed-work-cuts-payload.md)
- [A command under `timeout` outlived a killed `work`](killed-work-leaves-timeout-command.md)
- [A standing lag held senders back where only some types are slow](lag-holds-slow-types-senders.md)
- [Behind a link that lags by seconds, a dispatcher starts jobs after their purge was confirmed](lagging-link-starts-purged-jobs.md)
- [The only survivor's jobs become dead letters if its disk lagged](lagging-survivor-is-salvaged.md)
- [Open: large workers take every node's connections, and keep later ones out](large-workers-take-every-seat.md)
- [Raising the quota of a node on a full file system crashed it](larger-quota-on-full-disk.md)
- [A job on its last attempt was charged at its eighth loss](last-attempt-charged-at-eighth-loss.md)
- [Release 0.3.0's backup of a format 6 cluster forgot what followed its dead letters](last-releases-backup-drops-sequels.md)
- [A new leader kept queues from a dispatcher that had only answered late](late-answer-moves-queues-twice.md)
- [A late cancel removed a newer job](late-cancel-deletes-new-job.md)
- [A late completion let an edit make a second job with one ID](late-complete-doubles-id.md)
- [A dead letter's late completion holds an ID that a cancel had freed](late-completed-letter-holds-freed-id.md)
- [A concurrency that was set later counted running jobs twice](late-concurrency-counts-jobs-twice.md)
- [A late copy of DeleteQueue deleted the queue that was created since](late-delete-queue-deletes-new-queue.md)
- [An expiry that was set after an outage did not count from the missed ticks](late-expiry-spares-stale-ticks.md)
- [A gateway's own late copy of an extension cut a confirmed lease short](late-extend-copy-shortens-lease.md)
- [A late copy of a long extension undoes a later shortening](late-extend-copy-undoes-shortening.md)
- [Open: a finished job runs again if the files that show its end answer late](late-files-rerun-finished-jobs.md)
- [A healthy type that fell behind stayed behind](late-healthy-type-joins-slow-limit.md)
- [Jobs that were only late drained one to a poll](late-jobs-drain-singly.md)
- [On nodes that are short of CPU, some healthy jobs start 10 to 20 s late](late-jobs-on-starved-nodes.md)
- [A concurrency that was set later missed running jobs](late-limit-misses-leases.md)
- [A concurrency that was set after a purge missed a job that still ran](late-limit-misses-purged-job.md)
- [A late edit undid a pause, and brought back a schedule](late-policy-undoes-newer.md)
- [A poll that came after its notice of loss leased a job to nobody](late-poll-copy-buries-unseen-job.md)
- [A late purge removed jobs that were saved after it had returned](late-purge-deletes-new-jobs.md)
- [A late copy of a purge deleted restored jobs](late-purge-deletes-restored-jobs.md)
- [A late copy of a resume undid a later, confirmed pause](late-resume-undoes-pause.md)
- [A late try of an SQS send that had been a duplicate made a message](late-try-of-sqs-duplicate.md)
- [On 27 noisy nodes, a late healthy type stays late at a few dispatchers](late-type-waits-at-a-few-dispatchers.md)
- [The autoscaling query gave 0 for a queue with a backlog](later-queue-scales-to-zero.md)
- [The launcher changed variables of the commands that `work` ran](launcher-changes-variables.md)
- [A leader whose entries reached nobody kept its shard](leader-that-cannot-commit-keeps-leading.md)
- [One shard with no leader stopped every bulk change (K53)](leaderless-shard-stops-bulk-changes.md)
- [A type that is to give up its record starts nothing for five seconds](leaving-type-starts-nothing.md)
- [A concurrency that is set while a shard is silent did not count that shard's leases](limit-set-while-a-shard-is-silent.md)
- [Thousands of leases under a concurrency stopped other queues](limited-leases-fill-dispatcher.md)
- [A limited tenant counted as a type of its own](limited-tenant-counts-as-type.md)
- [A backlog of 200 limited tenants in 100 types drains at 19 jobs a second](limited-tenants-stall-node.md)
- [Limited jobs stop while half of the hashes have no majority](limits-need-most-shards.md)
- [Past 50,000 types, a listed type could count too few jobs](listed-type-counts-too-few.md)
- [Listings that ran at the same time ran the node out of heap](listings-kill-node.md)
- [Listings each waited 15 s, one after another](listings-wait-in-turn.md)
- [Two local clusters could choose the same ports](local-clusters-share-ports.md)
- [Damage in the only log undid every later completion](log-damage-undoes-completions.md)
- [A graceful restart of a lone node started its running jobs again](lone-node-restart-reruns-jobs.md)
- [The slot policy refused a job to an idle worker, on too little evidence](lone-poller-is-refused.md)
- [With one copy, a node stopped as "replaced" long after it got a new disk](lone-process-stops-as-replaced.md)
- [A long job was charged for the crashes of another dispatcher's job](long-job-beside-other-dispatchers-culprit.md)
- [One shard's long lease made limited jobs wait for another shard](long-lease-holds-up-silent-shard.md)
- [An open receive moved messages by a `RedrivePolicy` that had been removed](long-poll-keeps-old-redrive-policy.md)
- [One job with a long `tracestate` ended every `work` that got it](long-tracestate-stops-every-worker.md)
- [A completed ID can read `dead` again](look-up-falls-back-to-other-types-letter.md)
- [A look-up gave an older job's end](look-up-gives-older-jobs-end.md)
- [A look-up missed a job that was being redriven](lookup-during-redrive.md)
- [A link between two nodes that lost packets stayed in use](lossy-peer-link-stays-in-use.md)
- [A lost copy was not replaced where no node had room for a whole shard](lost-copy-fits-nowhere.md)
- [An only copy that lost its index in a move stayed down](lost-index-in-a-move.md)
- [A lost index ran completed, remembered jobs again](lost-index-reruns-remembered-jobs.md)
- [After a lost index, the ticks of the outage were skipped](lost-index-skips-ticks.md)
- [A Java worker began jobs that it knew it had lost](lost-job-starts-when-thread-frees.md)
- [A cluster that had lost every copy of its map could not get its jobs back](lost-map-strands-jobs.md)
- [A purge from Node.js or Python counted too few jobs if a reply was lost](lost-reply-shortens-count.md)
- [A FIFO queue's delay was miscounted, and outlasted its change](lowered-fifo-delay-holds-group.md)
- [A lowered `key_concurrency` was passed](lowered-key-concurrency-is-passed.md)
- [Lowering `key_concurrency` all but stopped a backlog](lowered-key-concurrency-stalls-queue.md)
- [Jobs that reached their worker late started together under a lowered limit](lowered-limit-starts-late-deliveries.md)
- [The slots of many removed jobs stayed taken after their workers had reported](many-cancels-hold-slots.md)
- [Huge batches still ran the smallest node out of heap](many-large-batches-kill-node.md)
- [With 60,000 queues, idle nodes keep changing the map](many-queues-are-reseated-at-rest.md)
- [Many jobs that expired together ran a small node out of heap](mass-expiry-fills-memory.md)
- [A purge of 10,000 running limited jobs ran a node out of heap](mass-purge-of-limited-jobs.md)
- [Mending one sector dropped most of a table's results](mend-of-results-drops-intact-ones.md)
- [A mend of results ended at a peer that had dropped them](mend-trusts-restarted-peer.md)
- [A merge beside workers left a hole in an order key's line](merge-beside-workers-leaves-gap.md)
- [A merge brought back a dead letter whose record showed that it had completed](merge-brings-back-completed-letter.md)
- [Following a refused merge's advice deleted the backup's dead letters](merge-by-the-manual-deletes-letters.md)
- [A merge failed with a conflict that it had caused itself](merge-conflicts-with-itself.md)
- [A merge overwrote live policies, and so deleted dead letters](merge-deletes-dead-letters.md)
- [A merge doubled finished records, and pushed out newer results](merge-doubles-finished-records.md)
- [A merge or a salvage dropped the earlier of two jobs with one ID](merge-drops-earlier-job.md)
- [A merge deleted a producer's job that had a tick's ID and due time](merge-drops-job-booked-for-tick.md)
- [A merge deleted a saved job that had the ID of a completed tick](merge-drops-repeated-tick.md)
- [One SQS call before a merge cost the queue its attributes](merge-drops-sqs-attributes.md)
- [A merge ended the run of a job that had changed in the other cluster](merge-ends-running-job.md)
- [A merge expired jobs by the backup's policy, if they were edited there](merge-expires-edited-jobs.md)
- [A merge expired the cluster's jobs by the backup's policy](merge-expires-live-jobs.md)
- [A merge dropped the mark of a replaced dead letter](merge-forgets-replaced-letter.md)
- [A merge freed the ID of a job that had died in a queue which the other cluster deleted](merge-frees-ids-of-jobs-that-died-there.md)
- [A merge freed a dead letter's ID, as the other cluster had deleted its queue](merge-frees-letters-ids-by-others-deletion.md)
- [After a merge, a deleted SQS queue's dead letters held their IDs again](merge-holds-deleted-queues-letter-ids.md)
- [A merge brought the other cluster's DeleteQueue, and completed jobs ran again](merge-imports-queue-deletion.md)
- [A merge kept a job's earlier stage](merge-keeps-earlier-stage.md)
- [A merge ran a key's older job again, and left out the newer](merge-leaves-gap-in-order-key.md)
- [A merge leaves out results, and does not count them](merge-leaves-out-results.md)
- [A merge into a paused queue dropped the backup's paused types](merge-lifts-backups-pause.md)
- [A merge lifted a queue's pause for one of its types](merge-lifts-queue-pause.md)
- [A merge stopped halfway through its policies](merge-refused-halfway.md)
- [A merge deleted a waiting job for a remembered ID](merge-remembered-id-drops-job.md)
- [A merge ran a completed job again, once a later job with its ID had finished too](merge-reruns-earlier-job-of-id.md)
- [Finishing a restore that was cut short ran finished jobs again](merge-reruns-finished-jobs.md)
- [A merge ran jobs twice where only a record showed their completion](merge-reruns-recorded-ticks.md)
- [A merge ran a schedule's ticks a second time](merge-reruns-remembered-ticks.md)
- [A merge ran a finished job again if its payload had been replaced](merge-reruns-replaced-job.md)
- [A merge brings back a redriven job that has finished](merge-returns-redriven-job.md)
- [A bulk redrive ran the letters that a merge brought from a 0.3.0 backup](merge-runs-unmarked-letters.md)
- [A merge could show an older job's result](merge-shows-older-result.md)
- [A merge skipped jobs that were purged before the format was raised](merge-skips-jobs-purged-before-format-4.md)
- [A merge left out purged jobs that had been redriven or moved](merge-skips-moved-then-purged.md)
- [A merge skipped jobs that had been purged after a partial restore](merge-skips-purged-jobs.md)
- [A merge made a job wait for a lease that had ended](merge-takes-old-lease-for-progress.md)
- [A merge undid a pause](merge-undoes-pause.md)
- [A merge brought completed jobs back as dead letters that a redrive ran](merged-letter-reruns-remembered-job.md)
- [The drain's meter fell far below its rate on a starved node](meter-loses-its-allowance.md)
- [`/metrics` said `no_workers` for every healthy queue that had a job](metrics-false-no-workers.md)
- [`tidewater_jobs_running` lacked the leases that outlived their dispatcher](metrics-forget-running-jobs.md)
- [A downstream that is mildly overloaded from the start passes for normal](mild-overload-passes-for-normal.md)
- [`mirror start` took wrong addresses, and a former primary](mirror-start-checks-too-little.md)
- [`mirror status` named no cause for a shard with no leader](mirror-status-misleads.md)
- [`6M` was six minutes, and `SUN-SUN/2` was every second day](misread-months-and-sundays.md)
- [Deleting a schedule or limit that did not exist said "Deleted."](misspelt-schedule-reported-deleted.md)
- [The model refuses a look-up between an extension and its stale resend](model-misses-look-up-inside-resent-extension.md)
- [Two nodes that moved at one restart never found each other](moved-together.md)
- [A node that hears its peers but cannot send to them stays ready, and hangs every call](mute-node-stays-ready-and-hangs-calls.md)
- [A node without shards that could not send stayed ready, and hung every call](mute-node-without-shards-stays-ready.md)
- [Neighbours' short bursts keep leads and seats moving](neighbours-keep-roles-moving.md)
- [New jobs passed their type's backlog, and large polls got few jobs](new-jobs-pass-backlog.md)
- [A job that was confirmed as cancelled started at a dispatcher that the last leader had written off](new-leader-forgets-write-off.md)
- [A returning node got its second lead a second late](new-leader-reports-unready.md)
- [A new concurrency can miss a removed job that still runs](new-limit-misses-removed-job.md)
- [Behind the shipped nginx, one bad node held up producers and workers](nginx-and-one-bad-node.md)
- [Behind the shipped nginx, every poll gets 502 for about 8 s after the cluster is well again](nginx-refuses-polls-after-outage.md)
- [A file system with no inodes left stopped enqueues and completions](no-inodes-stops-draining.md)
- [The metrics gave `no_workers` for only 64 queues a node](no-workers-metric-misses-queues.md)
- [A node and its copy both stop when a partition heals](node-and-its-copy-both-stop.md)
- [The Node.js client's batches could be three times their limit](node-batch-counts-characters.md)
- [A Node.js worker ran a whole poll's blocking handlers in one turn, and lost their leases](node-batch-starves-renewals.md)
- [A job whose handler blocked or crashed from its start expired half done](node-blocking-handler-expires.md)
- [A Node.js handler that blocked past `max_run_ms` completed its job](node-blocking-handler-outruns-its-limit.md)
- [Node.js handlers that blocked for a quarter of the lease still lost leases](node-blocking-still-loses-leases.md)
- [With `orderKey: null`, a cancel missed the job that the same options had enqueued](node-cancel-misses-job-with-null-key.md)
- [A Node.js worker failed a quick job if the next handler blocked](node-fails-job-that-ended-in-time.md)
- [A Node.js enqueue was `NotDone`, and saved](node-not-done-yet-saved.md)
- [A Node.js job with `id: null` was made anew by each try](node-null-id.md)
- [A node could outlive one of its threads or repeated tasks](node-outlives-its-threads.md)
- [A snooze of NaN ran its job again at once, without end](node-snooze-of-nan-spins.md)
- [A Node.js worker took jobs faster than it reported their results](node-worker-outruns-its-results.md)
- [A null in one Java admin call kept that client's workers from all jobs](null-in-admin-call-stops-workers.md)
- [A tokens file that held `null` stopped every node](null-tokens-file-kills-nodes.md)
- [`ok-to-stop` counted on a peer whose disk was hung or full](ok-to-stop-hung-disk.md)
- [`ok-to-stop` said "ok" though the nodes that were left could not reach each other](ok-to-stop-with-cut-link.md)
- [Release 0.2.0's backup dropped tenants and priorities in silence](old-backup-drops-tenants.md)
- [The last release's clients could not read a job with a tenant](old-clients-cannot-read-tenants.md)
- [Old counts by type passed for fresh ones](old-counts-are-not-marked.md)
- [A roll from too old a format can stop at its last old node](old-leader-holds-up-mistaken-roll.md)
- [A leader at 0.3.0 refused the cursors of a shard that was ever salvaged](old-leader-refuses-salvaged-shards-cursor.md)
- [A lease of a lost cluster completed another job of the restored one](old-lease-completes-new-job.md)
- [After two accepted losses, a returning disk brought back finished jobs](old-replica-reruns-finished-jobs.md)
- [One node of a standby that cannot reach the primary stops its shards](one-cut-node-stops-standby.md)
- [A program that filled the disk once stalled a node a minute later](one-fill-stops-shedding.md)
- [One full disk of three had enqueues refused](one-full-disk-refuses-jobs.md)
- [One slow signed SQS sender got a burst of fast ones refused](one-slow-sqs-sender-refuses-others.md)
- [A backlog behind an order key had an age of zero](ordered-backlog-shows-no-age.md)
- [An ordered job could start after its expiry](ordered-job-starts-after-expiry.md)
- [Ordered jobs passed a queue's quota](ordered-jobs-pass-queue-quota.md)
- [Until it uses receipts, an outbox can still double rows](outbox-claims-rest-on-marks.md)
- [The outbox failed in silence in four ordinary set-ups of PostgreSQL](outbox-database-set-ups.md)
- [Sixty full queues stopped the outbox for all others](outbox-full-queues-starve-others.md)
- [The outbox connected in clear, though libpq's parameters demanded TLS](outbox-ignores-libpq-parameters.md)
- [No alert watched the outbox, and its metrics hung with the database](outbox-is-not-watched.md)
- [A refused PostgreSQL URL was printed with its password](outbox-prints-password.md)
- [An outbox row made two jobs, or none, because its proof was a mark in memory](outbox-proof-is-a-mark.md)
- [A relay that made no progress kept the outbox's lock](outbox-relay-keeps-its-lock.md)
- [An outbox row made two jobs if it was resent while the relay lacked the right](outbox-resend-without-right.md)
- [An old snapshot anywhere in the database slowed the relay](outbox-slows-under-long-transaction.md)
- [The outbox stopped for good once a claim took ten seconds to send](outbox-stops-on-thin-link.md)
- [A job of over a quarter of dispatch memory waits beside an idle worker](outsize-job-waits-for-room.md)
- [In a lasting overload, workers dialled their witnesses again and again](overload-redials-witnesses.md)
- [Under lasting overload, jobs were saved after their callers gave up](overload-saves-given-up-jobs.md)
- [A command's background process outlived its job](overrun-leaves-children.md)
- [A job with a follow-up of over 16 MiB ran every ten seconds for ever](oversized-follow-up-snoozes-for-ever.md)
- [An issuer that had been overtaken let 208 jobs start in a second, at a rate of 200](overtaken-issuer-forgets-starts.md)
- [Ed25519 and P-521 certificates stopped working, and a half-closed TLS caller got no reply](own-certificates-stop-working.md)
- [After `accept-risk`, a parent kept the range that its child had taken over](parent-forgets-handover.md)
- [A deadline that had just passed stopped a chain](past-deadline-stops-a-chain.md)
- [Behind nginx with a path, a cancel removed another job](path-proxy-cancels-another-job.md)
- [After a pause, healthy types catch up slowly beside long jobs](pause-holds-healthy-types.md)
- [A pause applied late if a link was cut](pause-late-in-link-cut.md)
- [A confirmed pause did not reach nodes that were cut off with a shard's majority](pause-misses-cut-off-pair.md)
- [A paused Node.js or Python client resent jobs that the shards had forgotten](paused-client-resends-too-late.md)
- [A dispatcher that was paused with its clocks starts a cancelled job](paused-dispatcher-starts-cancelled-job.md)
- [A leader that woke from a pause of its clocks dated jobs and completions early](paused-leader-dates-jobs-early.md)
- [A paused machine made delayed jobs run early](paused-machine-runs-jobs-early.md)
- [Three paused machines of seven kept their own time](paused-minority-keeps-its-own-time.md)
- [A node that had been paused sent SQS messages by old settings](paused-node-sends-by-old-settings.md)
- [A paused type's job shows as leased after its lease has ended](paused-orphan-lease-never-ends.md)
- [200 paused tenants in 100 types slow the other tenants' jobs 8 to 50 times](paused-tenants-hold-free-ones.md)
- [A PHP client's late copy ran again, after later jobs of its order key](php-late-copy-passes-later-jobs.md)
- [The PHP client could not reach an IPv6 address with TLS](php-refuses-ipv6-node-with-tls.md)
- [Pipelined enqueues changed order](pipelined-enqueues-change-order.md)
- [Pipelined sends to a new FIFO queue changed order](pipelined-fifo-sends-change-order.md)
- [Policies within their limit ran small nodes out of heap](policies-fill-the-heap.md)
- [The HTTP API refused a policy that was sent back as it was read](policy-not-taken-back.md)
- [After a failover, a lone poller's poll was kept for a type that did not exist](poll-kept-for-unknown-type.md)
- [A poller's job was charged for a crash that another dispatcher's job caused](poller-of-two-dispatchers.md)
- [A poller that did not name its queues was charged for another dispatcher's job](poller-without-header.md)
- [After a graceful restart, polls waited at the wrong dispatcher](polls-stranded-after-restart.md)
- [A primary's format could rise above its standby's](primary-outgrows-standby.md)
- [A node with all its connections taken failed its liveness probe](probes-refused-at-connection-limit.md)
- [After a forced promotion, a batch could await a part that had ended](promoted-batch-awaits-ended-part.md)
- [After a salvage, a promoted cluster was "being promoted" for ever](promoted-cluster-promoting-for-ever.md)
- [After a forced promotion, jobs whose follow-ups were dropped are shown as completed](promoted-standby-shows-dropped-work-as-completed.md)
- [A planned promotion closed a healthy primary, and then gave up on it](promotion-chooses-loss.md)
- [A standby whose clock was ahead ended waits early](promotion-ends-waits-early.md)
- [A planned promotion forgot when a rate last started a job](promotion-forgets-rates-last-starts.md)
- [With a standby's node down, a split stopped it, and a promotion closed both clusters](promotion-hangs-with-both-closed.md)
- [A forced promotion lost messages that had moved to their dead-letter queue](promotion-loses-moved-message.md)
- [A forced promotion keeps a fan-out's completion and loses what it saved](promotion-strands-fan-out.md)
- [A purge by time removed a payload that came after the cutoff](purge-by-time-takes-newer.md)
- [A purge, redrive or listing that spanned a salvage ended early](purge-ends-early-at-salvage.md)
- [A purge left an ID held by an older dead letter](purge-leaves-id-held.md)
- [A purge started the final jobs that it was to cancel](purge-started-final-jobs.md)
- [A job that was removed while it had no concurrency kept no slot](purge-then-concurrency-frees-slots.md)
- [A purged FIFO message still blocked its group](purged-fifo-group-stays-blocked.md)
- [A purged job's record had the times of its first payload](purged-record-has-first-payloads-times.md)
- [A job that waited out its backoff was shown as dispatched](put-off-job-shows-as-dispatched.md)
- [On a slow link, a full batch never got through](python-batch-too-large-for-link.md)
- [A Python callback that enqueued stopped the client](python-callback-stops-client.md)
- [A Python handler's forked children survived SIGTERM, and the worker hung](python-children-ignore-sigterm.md)
- [A proxy's JSON error ended the Python client's threads](python-dies-of-proxy-error.md)
- [A Python enqueue after `fork()` hung](python-enqueue-after-fork.md)
- [A Python `JobFailure` from a child process broke the handler's pool](python-failure-from-child-breaks-pool.md)
- [One oversized job stopped a Python client's enqueues for a minute](python-oversized-job-stops-client.md)
- [After a rolling restart, a Python enqueue took most of a minute](python-stalls-after-a-restart.md)
- [A busy Python worker sometimes ignored SIGTERM](python-worker-misses-sigterm.md)
- [A Python worker stopped renewing leases for good](python-worker-stops-renewing.md)
- [One batch passed a queue's quota several times over](queue-quota-passed-by-batch.md)
- [A queue was refused for its quota while it held a quarter of it](queue-quota-refuses-early.md)
- [A quota that is set beside a silent shard stops the queue's enqueues (K52, open)](quota-set-beside-silent-shard.md)
- [In development, an Active Job worker hung once a file was edited](rails-runner-worker-hangs-after-edit.md)
- [Under a rate and a concurrency, a short stall let too many jobs start in a second](rate-bunches-behind-concurrency.md)
- [More jobs started in a second than their rate](rate-is-passed.md)
- [An unused rate held a job for two seconds when its shard went back to a restarted node](rate-late-after-hand-back.md)
- [After a split, an idle rate of one a second holds a job for two seconds](rate-late-after-split.md)
- [Types with low rates filled the dispatcher, and other queues stopped](rate-limit-pins-types.md)
- [A rate lost a round now and then](rate-loses-a-round.md)
- [A rate that was lowered during a failover stopped its type](rate-lowered-in-failover-stops-type.md)
- [At a lone poller, a type with a rate falls behind a slow one](rated-type-starves-at-lone-poller.md)
- [A node said that it was ready before it had begun to catch up](ready-before-catch-up.md)
- [A rebooted standby said that a forced promotion had lost nothing](rebooted-standby-claims-no-loss.md)
- [Two recipes could give different jobs one ID](recipe-ids-collide.md)
- [A job that completed just as `keep_finished_ms` was set had no worker in its record](record-lacks-worker.md)
- [A limited job that went back unseen is spared by a later expiry](recorded-lease-passes-for-start.md)
- [After a recovery, final jobs awaited parts that had ended](recovered-final-job-awaited-ended-parts.md)
- [A downstream's recovery passed for overload](recovery-passes-for-overload.md)
- [A queue that was created again dropped messages](recreated-fifo-queue-drops-messages.md)
- [Open: a redrive in the middle of a salvage can run a replaced payload](redrive-amid-salvage-runs-older-payload.md)
- [An SQS redrive policy dropped a newer payload](redrive-policy-drops-newer-payload.md)
- [A redrive made the recipe for ordered edits write the older text](redrive-restores-older-edit.md)
- [A redrive ran an ID's older payload, and left the newest dead](redrive-starts-replaced-payload.md)
- [A redriven final job forgot a new death, or died of an old one](redriven-final-job-misjudged-its-parts.md)
- [Damaged bytes were refused for different reasons, by their place in an array](refusal-depends-on-offset.md)
- [An enqueue was refused for its token, and saved](refused-after-token-change.md)
- [Jobs were refused while a compaction was making room for them](refused-amid-a-compaction.md)
- [On a file system smaller than the quota, jobs were refused before the log had shrunk](refused-before-the-log-shrinks.md)
- [A proxy's refusal of follow-ups made a dead letter of a job that had succeeded](refused-follow-ups-cost-an-attempt.md)
- [A refused listing kept an idle worker waiting for a second](refused-listing-delays-idle-worker.md)
- [A release was confirmed after its lease was called stale](refused-start-is-not-final.md)
- [A type on trial that had to wait held up all those behind it](refused-trial-blocks-others.md)
- [A relay never starts through a session pooler that has one free connection](relay-needs-second-pooled-connection.md)
- [A renewal was called stale, and yet kept its job from expiring](release-overtakes-renewal.md)
- [A plain restore deleted a waiting job for a remembered ID](remembered-id-drops-job-in-restore.md)
- [After a promotion or a restore, a remembered part could not be counted](remembered-part-is-never-counted.md)
- [A removal did not wait for a damaged record](removal-ignores-damaged-record.md)
- [`node remove` let a node go in the middle of its salvage](remove-abandons-salvage.md)
- [A removed replica's log was reused under its last checkpoint](removed-replica-frees-log.md)
- [A poll whose token was removed waited, and was then told to try again](removed-token-gets-late-503.md)
- [A token that `token remove` had removed stayed in force](removed-token-stays-in-force.md)
- [One redrive killed two of three nodes, if IDs had died often](repeated-dead-ids-kill-nodes.md)
- [A repeated completion was confirmed before its job was dropped](repeated-late-completion-confirms-early.md)
- [A purge's count was low across a failover](repeated-step-counts-too-few.md)
- [A replaced node that was only frozen split the cluster](replaced-node-splits-the-cluster.md)
- [A replaced payload started, if it had been waiting for credit](replaced-payload-awaits-credit.md)
- [An old payload started after its replacement was confirmed](replaced-payload-still-starts.md)
- [Replaced payloads filled a queue's quota](replaced-payloads-fill-queue-quota.md)
- [A frozen node that woke stopped its successor, and then stopped too](replaced-process-stops-its-successor.md)
- [A replica that was replaying its log said that it lacked records in it](replaying-peer-disowns-records.md)
- [A job ran again some milliseconds before the end of its recorded lease](rerun-just-before-recorded-end.md)
- [The end of an older run restarted a new payload's expiry](rerun-restarts-expiry.md)
- [Three fixes need cluster format 4](reruns-below-format-4.md)
- [A leader stopped on an exception, in a type with tenants](rescan-leaves-stale-turn.md)
- [A late first try brought back a cancelled job](resend-revives-cancelled-job.md)
- [A Node.js or Python resend put an old payload back](resend-undoes-newer-payload.md)
- [Open: a cancelled part that is sent again still shows as cancelled](resent-cancelled-part-stays-cancelled.md)
- [An expiry that was sent again took effect again](resent-expiry.md)
- [A resent replacement was answered `saved`](resent-run-again.md)
- [On an ext4 with blocks kept for root, a full disk stopped all completions](reserved-blocks-stop-draining.md)
- [A restarted replica could lack jobs that were saved after `accept-risk`](restart-forgets-fetch.md)
- [After a restart, a hung type took the reserved slots](restart-gives-reserve-to-hung-type.md)
- [After a restart, a slow type was put down to busy workers](restart-hides-slow-cause.md)
- [A node could not start on a full disk that also held its temporary folder](restart-on-full-disk.md)
- [A restart ran out of heap as it replayed many failures](restart-replays-errors.md)
- [After a restart, a lone poller got no job of a type until its long jobs ended](restart-stops-type-at-lone-poller.md)
- [Two seconds after a restart, a slow type's cause read `workers_busy`](restarted-dispatcher-calls-slow-type-busy.md)
- [A split that met a restart kept its range closed for a whole walk](restarted-split-keeps-range-closed.md)
- [A poller that rested for over 5 s got the same types and tenant each time](resting-poller-starves-types-and-tenants.md)
- [A restore at the quota answered `unknown`](restore-at-quota-is-unknown.md)
- [A restore stored a field of format 6 in a cluster held at 5](restore-breaks-held-format.md)
- [A restore buried a replaced job under an old dead letter](restore-buries-replaced-job.md)
- [A restore confused a snooze with a delay](restore-confuses-snooze-and-delay.md)
- [After a restore, an invalid row is deleted as if it were saved](restore-drops-invalid-outbox-rows.md)
- [A restore dropped a waiting job beside a salvaged letter of a later edit](restore-drops-job-beside-salvaged-letter.md)
- [A restore dropped a dead letter beside a salvaged remembered ID](restore-drops-letter-beside-salvaged-id.md)
- [A restore stored expiries in a cluster of format 2](restore-ignores-format.md)
- [Of two joined backups, only the first was restored](restore-ignores-joined-backup.md)
- [A restore lifted a pause that was set while the cluster was closed](restore-lifts-pause-set-meanwhile.md)
- [A backup whose policies were at their limit could not be restored](restore-refuses-full-policies.md)
- [The backup of an upgraded cluster could not be restored](restore-refuses-upgraded-policy.md)
- [A restore restarted the expiry of a job](restore-restarts-expiry.md)
- [A restored rerun started an hour early](restore-runs-rerun-early.md)
- [A restore left out deleted dead letters whose IDs were remembered](restore-skips-deleted-dead-letters.md)
- [A restore or a salvage delayed a visible FIFO message again](restore-undoes-lowered-delay.md)
- [After a restore, a begun job's newer payload did not expire](restored-begun-job-never-expires.md)
- [A purge that started from a dry run's cursor left no audit line](resumed-purge-not-audited.md)
- [A resumed restore ran the jobs of its last parts again](resumed-restore-reruns-jobs.md)
- [A restore that a merge finished skipped jobs, if the source had deleted an SQS queue](resumed-restore-skips-jobs-after-deleted-queue.md)
- [A resumed restore reported jobs that it had left out](resumed-restore-skips-missing-jobs.md)
- [Retries stopped all calls on a file system that only the node's own jobs had filled](retries-fill-small-file-system.md)
- [Timeouts passed for usual runs, and hid a collapse](retries-hide-a-collapse.md)
- [A dry run of `retry-now` counted too many](retry-now-dry-run-counts-too-many.md)
- [After a salvage or a restore, `retry-now` started jobs that still ran](retry-now-ends-carried-lease.md)
- [After a restore, retry-now ended the delay of a new payload](retry-now-ends-delay-after-disasters.md)
- [`retry-now` ended the snooze of a job that had once failed](retry-now-ends-snooze.md)
- [`retry-now` misjudged a job whose payload had been replaced](retry-now-misjudges-replaced-job.md)
- [A short wait restarted `max_delay_ms`](retry-wait-restarts-max-delay.md)
- [A due retry waited behind a delayed job that the breaker held](retry-waits-behind-held-job.md)
- [A job that was given back or lost waited through the backlog again](returned-job-goes-last.md)
- [A standby that returned to an opened primary said that nothing was lost](returned-standby-claims-no-loss.md)
- [A start that a new leader refused still counted against the rate](returned-start-is-dropped.md)
- [A disk that turned up deleted the last whole copies of jobs that a split had moved](returning-disk-after-split-loses-jobs.md)
- [A lost disk that turned up was erased if its replicas had moved](returning-disk-is-erased.md)
- [A node on a lost disk kept a forked map](returning-disk-keeps-forked-map.md)
- [A lost disk that turned up replaced the cluster's map](returning-disk-rolls-back-map.md)
- [A returning node gave an empty or old history](returning-node-gives-old-history.md)
- [A node that was away shows an older job's result](returning-node-shows-older-jobs-result.md)
- [A dispatcher ended a round while its relay was still opening it](round-ends-while-opening.md)
- [Under `Thread.abort_on_exception`, a node's death ended a Ruby process](ruby-node-loss-ends-process.md)
- [A new payload could not shorten a delay](run-again-keeps-old-delay.md)
- [A further type waits while running types fill the dispatcher's records](running-types-fill-records.md)
- [Slow types that ran a job kept the slots from those that ran none](running-types-keep-the-slots.md)
- [A shard that moved during its salvage answered without its jobs](salvage-answers-after-move.md)
- [A salvage made dead letters of jobs with no payload](salvage-buries-jobs-without-payload.md)
- [A salvage deleted a dead letter that a merge had displaced](salvage-deletes-displaced-letter.md)
- [A salvage dropped the newest edit of a batch, if it equalled an earlier one](salvage-drops-edit-that-goes-back.md)
- [Salvage dropped a later payload whose status it could not read](salvage-drops-later-payload.md)
- [A salvage dropped the last whole copy of a job whose damage the leader had forgotten](salvage-drops-whole-copy.md)
- [A salvaged shard served for a second by a map from before a confirmed edit](salvage-forgets-edit-in-force.md)
- [After a salvage, a rate began afresh](salvage-forgets-starts.md)
- [A salvage gave an edit to an older job with its ID](salvage-gives-edit-to-other-job.md)
- [A moment of failed reads made a salvage give up an intact index](salvage-gives-up-on-index.md)
- [Salvage could make a job out of a payload's bytes](salvage-invents-jobs.md)
- [A salvage kept the older of two edits](salvage-keeps-older-edit.md)
- [After a salvage, a replaced payload's delay still held its job](salvage-keeps-replaced-delay.md)
- [A salvage runs a finished job again if every record of its finish is lost](salvage-lacks-every-finish.md)
- [After a salvage of an index that was out of date, look-ups gave older jobs' results](salvage-of-cut-index-shows-older-results.md)
- [After a salvage, a FIFO delay that had been raised could not be lowered](salvage-pins-raised-fifo-delay.md)
- [After a loss in a split's child, its old disk brought back finished jobs](salvage-reruns-a-childs-copies.md)
- [Below cluster format 4, a disk that turns up brings back finished jobs](salvage-reruns-below-format-4.md)
- [Salvage ran jobs again whose completion had been confirmed](salvage-reruns-completed-jobs.md)
- [A salvage runs the first payload of a dead letter that was edited before format 6](salvage-runs-letters-first-payload.md)
- [A salvage ran a replaced edit of a job that had ended](salvage-runs-replaced-edit.md)
- [A salvage scrambled an order key, and dropped results](salvage-scrambles-order.md)
- [After a salvage, a look-up gave an older job's result](salvage-shows-older-jobs-result.md)
- [After a salvage, an older job's result stood in for a damaged one](salvage-shows-result-behind-damage.md)
- [One failed read in a salvage destroyed intact jobs](salvage-skips-failed-read.md)
- [A slow downstream that did not answer in line starved healthy types](scattered-calls-pass-for-healthy.md)
- [The simulator blamed the cluster for a script that was still asleep](script-outwaits-its-run.md)
- [A script merges a job whose dead letter has just aged out, and the model refuses its return](scripts-merge-letter-that-aged-out.md)
- [A search by ID took an owed record for a damaged one, and then for none](search-by-id-overlooked-owed-records.md)
- [The second lost disk salvaged the same jobs again, though they had finished since](second-disk-reruns-salvaged-jobs.md)
- [A second merge ran a replaced payload, if that had failed once](second-merge-reruns-failed-payload.md)
- [A second merge ran a replaced payload after its replacement](second-merge-reruns-replaced-payload.md)
- [An ID got two unfinished jobs when the first was spilled during a search](second-read-misses-spilled-job.md)
- [A second salvage made a dead letter of a replaced payload](second-salvage-revives-replaced-payload.md)
- [A second standby said that nothing was lost](second-standby-claims-no-loss.md)
- [A producer could write a shard's own records](sender-passes-for-shards-record.md)
- [After a restore, a key's next job can get a lower sequence](sequence-falls-after-restore.md)
- [Senders' remembered serials had no bound in bytes](serials-fill-the-heap.md)
- [Behind a Kubernetes Service, clients stayed with a cut-off pod](service-keeps-clients-at-cut-off-pod.md)
- [A shared limit was multiplied by the queues that named it](shared-limit-doubles-across-queues.md)
- [The locale changed the IDs and payloads that `enqueue` saved](shell-changes-non-ascii.md)
- [A lease that ran out while it was being recorded passed a slow rate](short-lease-passes-slow-rate.md)
- [Short-lived Node.js or Python clients ran the nodes out of heap](short-lived-clients-kill-nodes.md)
- [With one node down, a short pause of another took the cluster's time back](short-pause-drags-cluster-time-back.md)
- [With a short timeout, Node.js and Python workers dropped outcomes](short-timeout-drops-outcomes.md)
- [A log that had shrunk for a full disk waited for ever for a commit](shrunken-log-keeps-its-tail.md)
- [A good job was charged when its worker died with its connection open](silent-crash-kills-good-job.md)
- [A lease that began before its concurrency was not counted once its shard was silent](silent-shard-forgets-late-limited-lease.md)
- [With a peer down, one slewing clock took the sound node along](slewing-clock-drags-its-peer.md)
- [A slot was lost if its job ended while the subscription was connecting](slot-leaks-while-connecting.md)
- [A slow answer set a right clock back, and a retry ran early](slow-answer-sets-clock-back.md)
- [Open: a slow backup stops chains on a full disk](slow-backup-stops-chains-at-quota.md)
- [One token's slow senders or readers held up the others](slow-callers-hold-up-other-tokens.md)
- [One slow clock at a restart made jobs run and expire early](slow-clock-at-restart-runs-jobs-early.md)
- [Slow commits keep a backlog well under its rate](slow-commits-lower-a-rate.md)
- [One slow HTTP producer stopped every other enqueue at its node](slow-producer-stops-http.md)
- [A slow rate charged a start that no job used](slow-rate-counts-unused-start.md)
- [A waiting look-up showed a finished job as unfinished](slow-read-ends-a-wait.md)
- [A few slow workers got other queues' replies refused](slow-readers-refuse-other-pollers.md)
- [A lease ran out while its renewal was being recorded](slow-renewal-loses-lease.md)
- [Slow crash suspects clear slowly on a lone worker](slow-suspects-clear-slowly.md)
- [Slow types delay healthy ones where they outnumber the slots](slow-types-outnumber-slots.md)
- [A valid 1 MiB job stopped a node whose file system was small](small-disk-large-job.md)
- [As root on a small, full ext4, a node that had lost its index did not start](small-ext4-seems-to-have-room.md)
- [A small temporary folder refused a large batch for ever](small-temp-folder-refuses-bodies.md)
- [A node crashed at every start after its memory was lowered](smaller-memory-crash-loop.md)
- [A node over a lowered quota gave up its ballast, and a full disk then stopped the drain](smaller-quota-drops-ballast.md)
- [After the quota was lowered, enqueues never resumed](smaller-quota-never-resumes.md)
- [A restart with a smaller quota stopped all draining](smaller-quota-stops-draining.md)
- [A few snoozes backed a healthy type off](snoozes-back-off-type.md)
- [A sound backup could say that it had stood still for ten minutes](sound-backup-said-it-stood-still.md)
- [A Java worker that failed one type was no longer spared it, if its peers' jobs took seconds](spared-java-worker-burns-backlog.md)
- [A spared worker that is left alone holds up good jobs](spared-lone-worker-holds-good-jobs.md)
- [Broken pollers' idle slots pass for the reserve](spared-pollers-pass-for-reserve.md)
- [Spilled leases beyond the relay's budget showed as leased after their end](spilled-leases-past-budget-never-end.md)
- [Adding a node killed the others, after many producers had sent large batches](split-after-many-batches-kills-nodes.md)
- [After many duplicate SQS sends, a split killed the new shard's leader](split-after-sqs-duplicates-kills-node.md)
- [Two new nodes that died during a split could not be removed](split-child-lost-blocks-removal.md)
- [After `accept-risk` and a split, a node that returned brought back finished jobs](split-defeats-survival.md)
- [A split put two of three copies in one zone](split-ignores-zones.md)
- [A split is outrun by a backlog that grows faster than it is copied](split-is-outrun.md)
- [A split killed a node with a smaller quota than its peers](split-kills-node-with-smaller-quota.md)
- [A table of results that was damaged after a split could not be mended](split-leaves-results-unmendable.md)
- [Jobs saved after `accept-risk` were lost if their shard was splitting](split-misses-jobs-after-loss.md)
- [A split made a standby follow past a loss, and drop the only copies of jobs](split-resumes-forked-standby.md)
- [Under a control leader of 5226a23d, a split can leave its range unserved](split-stuck-under-old-controller.md)
- [A split never ended while a few delayed jobs failed](split-with-retries.md)
- [A split that ended without a control majority stopped its range](split-without-control.md)
- [SQS batches at a cut-off node got 200, so no SDK tried again](sqs-batches-fail-at-cut-off-node.md)
- [A burst of signed SQS sends was refused on a healthy cluster](sqs-burst-refused-for-memory.md)
- [SQS's counts left out most of a queue with many message groups](sqs-count-omits-many-groups.md)
- [CreateQueue replaced an operator's lease, or needed a right for a queue that existed](sqs-create-overwrites-existing-queue.md)
- [After a promotion, DeleteMessage succeeded and deleted nothing](sqs-delete-of-foreign-handle.md)
- [Five differences from SQS were not listed](sqs-differs-in-unlisted-ways.md)
- [SQS did not find a drained queue that only HTTP or Java callers had used](sqs-drained-queue-vanishes.md)
- [DeleteMessageBatch answered Successful for a forbidden deletion](sqs-forbidden-delete-succeeds.md)
- [SQS went by the machine's clock](sqs-goes-by-machine-clock.md)
- [One queue's messages in flight filled every dispatcher](sqs-in-flight-stops-other-queues.md)
- [SQS `ListQueues` listed no queues at a node that was cut off](sqs-list-omits-queues.md)
- [Waiting `ReceiveMessage` calls kept their whole bodies](sqs-long-polls-kill-node.md)
- [Moving a backlog to an SQS dead-letter queue ran the node out of heap](sqs-mass-move-kills-node.md)
- [An SQS message reached its dead-letter queue twice](sqs-message-moved-twice.md)
- [An SQS message that always failed never ended](sqs-message-never-ends.md)
- [An SQS receive of ten large messages got no reply](sqs-reply-too-large.md)
- [`MessageRetentionPeriod` took any text](sqs-retention-unchecked.md)
- [An SQS retry confirmed settings that were not yet in force](sqs-retry-confirms-unapplied-settings.md)
- [An SDK's retry can get another message's `MessageId`](sqs-retry-gets-another-messages-id.md)
- [An SQS SDK's retry made a second message](sqs-retry-makes-second-message.md)
- [A token's first SQS call used queue attributes of any age](sqs-stale-queue-delay.md)
- [SQS messages that timed out halved their queue's limit on messages in flight](sqs-timeouts-cap-in-flight.md)
- [A message with many headers lost its ID in its dead-letter queue](sqs-traced-message-loses-its-id.md)
- [Behind a proxy that ends TLS, a queue's URL started with http](sqs-url-behind-proxy.md)
- [Through a proxy's clear port, a queue's URL started with https](sqs-url-is-https-behind-clear-proxy.md)
- [A lease that a check had called `stale` was then extended](stale-check-is-not-final.md)
- [Counts by type can be seconds old just after a handover](stale-counts-after-handover.md)
- [After an outage, a schedule's stale ticks ran though they had an expiry](stale-ticks-run.md)
- [After a stall, healthy types shared the slow types' limit for minutes](stall-limits-healthy-types.md)
- [Small signed requests kept a stalled line of SQS bodies alive](stalled-line-kept-alive.md)
- [With a standby scraped, the loss of the primary raised no critical alert](standby-hides-critical-alerts.md)
- [A standby never gets back the results that were dropped for room](standby-loses-dropped-results.md)
- [A standby misread a token file that Windows had saved](standby-misreads-token-file.md)
- [On a thin link a standby asked for ever for a page that could not arrive](standby-never-gets-its-page.md)
- [A standby's salvage waits for the promotion, and then brings back old jobs](standby-salvage-waits.md)
- [A standby's token could purge the primary](standby-token-can-purge.md)
- [Beside a deep and busy backlog, a standby never reached a snapshot](standby-walks-for-ever.md)
- [A queue named like a pattern took jobs, but no worker](starred-queue-has-no-worker.md)
- [Expiry: late starts of limited jobs, and a begun job that expired](started-job-expires.md)
- [On a node that was short of CPU, healthy jobs that fell behind stayed behind](starved-loop-starves-pulls.md)
- [A node that woke from a pause counted its shards' jobs twice](stats-count-a-shard-twice.md)
- [After a split, statistics counted the child's jobs twice for a while](stats-count-strays.md)
- [After a restart, running jobs counted as waiting](stats-forget-running-jobs.md)
- [Above six nodes, statistics left out a live node that was marked down](stats-omit-node-marked-down.md)
- [`status` gave a full count, and said that it left out every shard](status-misnames-what-it-lacks.md)
- [`status` exited 0 while hashes had no owner](status-misses-unowned-hashes.md)
- [On a disk that another program had filled, many failures stopped all calls](statuses-need-free-room.md)
- [A backup that was read steadily at 80 KB/s was cut off](steady-reader-is-cut-off.md)
- [Jobs started early on a machine whose clock was probably stepped](stepped-clock-looks-early.md)
- [Beside a silent shard, a redrive in steps never ended](stepped-redrive-hides-silent-shard.md)
- [A backup that was stopped kept a drained cluster full for ten minutes](stopped-backup-keeps-disk-full.md)
- [A stopped purge doomed a batch whose parts were sent again](stopped-purge-dooms-mended-batch.md)
- [A stopped shard held up a Java worker's large results for sound shards](stopped-shard-holds-up-java-results.md)
- [A caller with no token got signed SQS requests refused](strangers-stall-signed-requests.md)
- [After an accepted loss, jobs that a split had taken were removed as finished](stray-removal-passes-for-finish.md)
- [Enqueues that were not awaited swapped order](submit-swaps-order.md)
- [A schedule with `SUN-THU` crashed every node of the last release](sunday-cron-kills-old-nodes.md)
- [A survivor that was catching up lost jobs that were saved after `accept-risk`](survivor-ahead-of-its-log.md)
- [After `accept-risk`, a survivor's edited jobs never ran](survivors-edited-jobs-never-run.md)
- [A crash suspect stopped its worker's other queues](suspect-stops-other-queues.md)
- [A dispatcher that held only crash suspects called for no worker](suspects-call-no-worker.md)
- [Two suspects were both charged when their queue changed dispatcher](suspects-charged-across-a-drain.md)
- [The sample systemd unit restarted a replaced node](systemd-restarts-replaced-node.md)
- [Some flipped bits of the index's tables were not mended](table-bit-not-mended.md)
- [A follower's shrunken log can be too small for what a new leader must commit](tail-outgrows-shrunken-log.md)
- [The end of the last cut entry's term could give way](term-end-gives-way.md)
- [A catch-up over a thin link sent everything five times](thin-link-catch-up-resends-pages.md)
- [On a slow uplink, a worker with large results completed hardly any job](thin-uplink-worker-outruns-results.md)
- [Three wrong answers in one long run of the model](three-rare-answers.md)
- [After a salvage, every past tick made its job again](ticks-after-salvage.md)
- [Thousands of ticks a second fell ever further behind](ticks-fall-behind.md)
- [The simulator wanted a schedule's ticks while dead letters filled the disks](ticks-wait-for-room.md)
- [After cluster time is set back, a backlog had no age, and could stall](time-set-back-hides-backlog.md)
- [A client's timeout did not bound a call](timeout-does-not-bound-call.md)
- [An enqueue that timed out unsent was a refusal](timeout-is-a-refusal.md)
- [Clients with TLS settings sent their token in clear](tls-option-ignored.md)
- [A token that learns another's sender can have its jobs dropped](token-affects-anothers-resends.md)
- [An edit of the tokens locked the node out of their file](token-edit-locks-node-out.md)
- [`token add` took a list as one queue, and `policy show` cut times short](token-right-takes-a-list.md)
- [Each token kept its own copies of the cluster map](tokens-copy-the-map.md)
- [A sender that trickled held up every other large frame on the native port](trickler-holds-large-frames.md)
- [Two nodes that start cold may take the wrong one of their clocks](two-clocks-at-a-cold-start.md)
- [A large batch of jobs beside a large batch of outcomes ran the smallest node out of heap](two-large-batches-kill-node.md)
- [Two old disks, or one old and one lost, go unnoticed](two-old-disks.md)
- [With two one-way cuts, a node that could serve turns its clients away](two-one-way-cuts-turn-clients-away.md)
- [Two resting pollers with different lists got the same type each time](two-resting-pollers-starve-types.md)
- [HTTPS callers could not name a host with an underscore](underscore-host-loses-https.md)
- [The manual's way to undo a purge ran snoozed jobs early](undone-purge-runs-snoozed-jobs-early.md)
- [A far replica on an uneven link gets few pages ahead](uneven-link-gets-few-pages-ahead.md)
- [A shard that never had a job made nodes give up all their replicas](unformed-shard-sets-nodes-aside.md)
- [Slow readers of large replies killed a small node](unread-replies-kill-node.md)
- [One unreadable sector kept a node from starting](unreadable-sector-keeps-node-down.md)
- [A job was charged though another of its poll was lost with it](unrecorded-lease-is-no-company.md)
- [A job that no worker saw was charged after a link cut](unseen-job-dies-after-link-cut.md)
- [A delayed job that was never sent showed as dispatched](unsent-job-shown-dispatched.md)
- [A caller with no token stopped every enqueue, poll and outcome at a secure node](unsigned-request-stops-http.md)
- [A job that is given back unstarted, once its lease is on record, uses its slow rate's start](unstarted-job-uses-slow-start.md)
- [`work --until-idle` took an outage for an empty queue](until-idle-hides-outage.md)
- [A node took a certificate with which nobody could dial it](unusable-certificate-is-taken.md)
- [An upgraded standby could not follow a primary on 0.5.0](upgraded-standby-cannot-follow.md)
- [Valid items were refused for what came with them](valid-items-refused.md)
- [A weight did almost nothing among as many backlogged types as slots](weight-ignored-among-many-types.md)
- [Wide damage to spill files ran a node out of memory](wide-damage-kills-node.md)
- [Wide damage to the index could be "mended" as one flipped bit](wide-damage-mended-as-one-bit.md)
- [Where nodes share their cores, more dispatchers slow a backlog of very many types](widening-slows-shared-cores.md)
- [A leader that is lost just as it wakes from a pause leaves early dates](woken-leader-is-lost-before-it-dates-again.md)
- [`work` could not kill a command's children while its payload was unread](work-cannot-kill-large-payload.md)
- [`work` completed the job of a failing command that used `setsid`](work-completes-failed-setsid-command.md)
- [`work` dropped exported shell options, so a failing script's job was completed](work-drops-exported-shell-options.md)
- [`work` failed a job whose command had exited 0](work-fails-command-that-exited-0.md)
- [`work` failed a command that signalled its own process group](work-fails-command-that-signals-its-group.md)
- [`work` failed every job once its output had no reader](work-fails-jobs-for-closed-output.md)
- [`work --json` failed good jobs once it could not write its report](work-json-fails-good-jobs.md)
- [`work` exited on `wrong_cluster` and left its commands running](work-leaves-commands-running.md)
- [`work --result` saved part of a result](work-saves-part-of-a-result.md)
- [Closing one Python or Node.js worker waited for the client's other workers](worker-close-waits-for-other-worker.md)
- [A worker that failed only one of its types kept getting that type](worker-fails-one-type.md)
- [After the authority was replaced, a running worker stopped for good in silence](worker-keeps-old-authority.md)
- [Behind nginx, a worker's clean stop cost a job that it never started an attempt](worker-stop-behind-nginx-buries-jobs.md)
- [A Java worker whose token was removed idled in silence](worker-with-removed-token-idles.md)
- [Workers that do not fit in dispatch memory take turns of seconds](workers-beyond-memory-take-turns.md)
- [Workers stayed with a cut-off node](workers-stay-at-cut-off-node.md)
- [An interrupted Java handler completed its job behind a plain `Executor`](wrapped-executor-completes-interrupted-job.md)
- [A written-off dispatcher started jobs whose leases were recorded](written-off-dispatcher-doubles-recorded-lease.md)
- [A lease was recorded after its shard had called it stale](written-off-report-outlives-stale.md)
- [Some wrong command lines exited 1](wrong-command-line-exits-1.md)
- [A full node with young shards stopped on a damaged log, though it had peers](young-shard-seems-alone.md)
- [Losing a zone stopped a shard that was moving within it](zone-lost-in-a-move.md)
