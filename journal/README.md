# The journal

Each entry settles one question: the problem, the options tried with their numbers, the wrong guesses and the choice. Entries keep the words and figures of their time, so
read the [manual](../README.md#manual) for today's product. A `.patch` beside an entry is a design that lost, and its opening lines name the commit that it applies to.

## The shape of the system

| Question | Entry |
|---|---|
| Why a log tier, relays and bounded dispatchers? | [cluster-shape](cluster-shape.md) |
| What did the first working version do? | [first-working](first-working.md) |
| What limits the queue that this one replaces? | [quicklib](quicklib.md) |
| Why not a Raft library? | [own-consensus-core](own-consensus-core.md) |
| How is consensus divided, and who may write what? | [consensus-layout](consensus-layout.md) |
| What does a log entry say? | [blind-write-log](blind-write-log.md) |
| How are records encoded? | [record-codec](record-codec.md) |
| How does a released record gain a field? | [extensible-records](extensible-records.md) |

## Keeping every job

| Question | Entry |
|---|---|
| How is a group founded exactly once? | [founding](founding.md) |
| When may a replica with an old or empty disk vote? | [returning-replica](returning-replica.md) |
| Can a node restart while a peer is down? | [farewell](farewell.md) |
| What happens when most copies of a shard are lost? | [lost-majority](lost-majority.md) |
| What may recovery build on after a crash? | [durable-recovery](durable-recovery.md) |
| What does one flipped bit cost? | [flipped-bits](flipped-bits.md) |
| What does RocksDB do on a bad disk? | [index-faults](index-faults.md) |
| How are jobs got back from a damaged replica? | [salvage](salvage.md) |
| How does a full disk still drain? | [full-disk](full-disk.md) |
| What is a backup? | [backup](backup.md) |
| What if one clock is wrong? | [cluster-time](cluster-time.md) |

## Right answers

| Question | Entry |
|---|---|
| Where is an ID deduplicated? | [dedup-in-the-log](dedup-in-the-log.md) |
| How are IDs kept apart by queue? | [ids-by-queue](ids-by-queue.md) |
| Which shard gets a job? | [routing-by-id](routing-by-id.md) |
| When does a client resend? | [resends](resends.md) |
| What if a passed-on request comes twice? | [repeated-requests](repeated-requests.md) |
| Who may call a lease stale? | [stale](stale.md) |
| What becomes of jobs that go down with a connection? | [lost-deliveries](lost-deliveries.md) |
| Which job is charged when a worker crashes? | [crash-suspects](crash-suspects.md) |
| How are crash suspects kept from holding up other jobs? | [suspects-apart](suspects-apart.md) |
| What if a handler is cut short, hangs or computes? | [handlers](handlers.md) |
| How does a limit hold through a failover? | [limits](limits.md) |
| How do jobs expire without scans? | [expiry](expiry.md) |
| How is a running job's payload replaced? | [run-again](run-again.md) |
| How does each tick make exactly one job? | [schedules](schedules.md) |
| How are rights checked when a request names no queue? | [rights-by-queue](rights-by-queue.md) |
| Why did a full cluster look healthy? | [honest-health](honest-health.md) |

## The disk

| Question | Entry |
|---|---|
| Why one log for all groups? | [write-ahead-log](write-ahead-log.md) |
| Buffered writes or O_DIRECT? | [log-writes](log-writes.md) |
| Must a finished job be written three times? | [trailing-follower](trailing-follower.md) |
| Are survivors copied, or segments kept? | [spilling](spilling.md) |
| How is a backlog written only once? | [write-once](write-once.md) |
| Why did keeping segments seem to slow enqueues? | [backlog-tails](backlog-tails.md) |
| How does a spill not hold up the log? | [spill-latency](spill-latency.md) |
| Why is a deep backlog cheap? | [depth](depth.md) |
| How is a new ID found to be new? | [id-lookups](id-lookups.md) |
| Why are slots and IDs in blobs? | [index-blobs](index-blobs.md) |
| How do purge and redrive work at depth? | [bulk-operations-at-depth](bulk-operations-at-depth.md) |
| What does losing a node cost under a backlog? | [repair-at-depth](repair-at-depth.md) |
| Where are payloads compressed, and how? | [compression](compression.md) |
| Why was a start after a power cut slow? | [power-loss-start](power-loss-start.md) |

## CPU and latency

| Question | Entry |
|---|---|
| Where did the time go? | [hot-path](hot-path.md) |
| Why does the dispatcher have its own thread? | [two-threads](two-threads.md) |
| How many threads should a job cross? | [threads-by-load](threads-by-load.md) |
| Where does a busy node wait? | [pacing](pacing.md) |
| Can the JDK's cache replace the warm-up? | [aot-cache](aot-cache.md) |
| Is a payload sent to the dispatcher, or referred to? | [payload-to-dispatcher](payload-to-dispatcher.md) |
| How does the relay feed a dispatcher? | [relay](relay.md) |
| Why do the first seconds of a drain hurt? | [drain-onset](drain-onset.md) |
| Why were enqueues slow in a brownout? | [brownout-tail](brownout-tail.md) |
| Why does a job cost the log's thread so much, and do JVM flags help? | [cache-misses](cache-misses.md) |
| How short can a failover be? | [failover](failover.md) |

## Overload and odd shapes

| Question | Entry |
|---|---|
| How are senders held back without a refusal? | [back-pressure](back-pressure.md) |
| How does a flood delay only itself? | [enqueue-turns](enqueue-turns.md) |
| How does a cluster past its capacity go on finishing jobs? | [past-capacity](past-capacity.md) |
| How does a client tell a busy node from a dead one? | [busy-or-dead](busy-or-dead.md) |
| How does a node tell a slow peer from a lost one? | [slow-nodes](slow-nodes.md) |
| How can there be any number of queues and types? | [many-names](many-names.md) |
| What if every worker lists different types? | [different-lists](different-lists.md) |
| What if a dispatcher has more records than room? | [full-dispatcher](full-dispatcher.md) |
| What did `--memory` not count? | [memory-bound](memory-bound.md) |
| How is the memory of HTTP requests bounded? | [http-memory](http-memory.md) |
| How is a peer found, and known to be the right one? | [addresses](addresses.md) |

## Isolation

| Question | Entry |
|---|---|
| How are worker slots shared by feedback? | [slot-controller](slot-controller.md) |
| How was that controller made simpler? | [slot-controller-rebuilt](slot-controller-rebuilt.md) |
| How were they shared before, and why did the first adaptive try lose? | [slot-policy](slot-policy.md) |
| Which types did the earlier policy starve? | [starved-types](starved-types.md) |

## Scale

| Question | Entry |
|---|---|
| Where do shards go? | [placement](placement.md) |
| How do 1,000 nodes avoid connecting to one another? | [circles](circles.md) |
| How does one queue use several dispatchers? | [wide-queues](wide-queues.md) |
| Where does a worker go, and how wide is a queue? | [placing-workers](placing-workers.md) |
| How is work taken off a slow node? | [relieving-slow-nodes](relieving-slow-nodes.md) |
| How was scale first measured? | [scale](scale.md) |
| What happened at ten times the load? | [scale-out](scale-out.md) |
| Where does an enqueue's time go on three machines? | [three-machines](three-machines.md) |
| What happened in a brownout of a full hour? | [real-hour](real-hour.md) |

## Interfaces

| Question | Entry |
|---|---|
| One client for a gateway, or one for each event loop? | [gateway-clients](gateway-clients.md) |
| Why were the Node.js and Python workers slow? | [slow-pollers](slow-pollers.md) |
| How does a bulk operation keep no state on a node? | [bulk-operations-over-http](bulk-operations-over-http.md) |
| How are the resends of HTTP clients recognised? | [http-resends](http-resends.md) |
| Where do SQS and Tidewater disagree? | [sqs-mapping](sqs-mapping.md) |
| How does an SQS message return for ever? | [sqs-hand-back](sqs-hand-back.md) |

## Checking and measuring

| Question | Entry |
|---|---|
| What may delete, cut or overwrite stored data? | [deletions](deletions.md) |
| What has the simulator found? | [simulator](simulator.md) |
| What have checks from outside found? | [outside-check](outside-check.md) |
| Can the load generator be believed? | [load-generator](load-generator.md) |
| What do the features cost a job that uses none? | [unused-features](unused-features.md) |
| How are other queues measured fairly? | [peers](peers.md) |
| What was measured up to ff5f4c3? | [figures-at-ff5f4c3](figures-at-ff5f4c3.md) |
| What did the runs for 0.2.0 show? | [closing-runs](closing-runs.md) |

## Bugs

[One table](known-bugs-account.md) accounts for every bug and weak promise that was known of 5226a23d.

Each entry says who found it, how it showed, its cause, its fix and its test. The README lists [those that are open](../README.md#known-issues).

- [A purge that was hung up on ran later, and deleted newer jobs](bug-abandoned-purge-deletes-later-jobs.md)
- [Open: the guards against abandoned requests refuse too much](bug-abandoned-request-guards-refuse-too-much.md)
- [A job that was redriven during a backup was restored with a false dead letter](bug-backup-doubles-redriven-job.md)
- [A backup missed messages that moved to their dead-letter queue](bug-backup-misses-moved-messages.md)
- [A backup of grown payloads killed two nodes](bug-backup-of-replaced-payloads.md)
- [A backup took its policies from a cut-off node](bug-backup-takes-stale-policies.md)
- [Most mistakes in a node's settings exited 1, which systemd retries for ever](bug-bad-settings-restart-for-ever.md)
- [On an ext4 with no free block, a node with a damaged log did not start](bug-ballast-pays-for-no-folder.md)
- [One sender's enqueues of an ID swapped at a split](bug-batch-out-of-order-after-split.md)
- [Slow senders' files took the descriptors that were kept for the log](bug-body-files-use-descriptors.md)
- [A good job waits behind the held jobs of a failing type](bug-breaker-holds-good-jobs.md)
- [After `accept-risk`, a parent could call off a child that had taken over](bug-call-off-drops-serving-child.md)
- [A cancel left an ID held by a dead letter](bug-cancel-leaves-id-held.md)
- [A good job was charged for a crash that a cancelled job caused](bug-cancelled-culprit-kills-good-job.md)
- [A good job was charged for a crash by a cancelled job that had outlasted its lease](bug-cancelled-culprit-outlasts-its-lease.md)
- [A job that was cancelled while it ran freed its slot at once](bug-cancelled-job-frees-its-slot.md)
- [A cancelled payload started after a later request had been answered](bug-cancelled-payload-starts-after-next-answer.md)
- [A cancelled payload could start after a plain enqueue had taken its ID](bug-cancelled-payload-starts-after-plain-enqueue.md)
- [A replica that was catching up as a loss was accepted lacked later jobs](bug-catch-up-misses-jobs-after-loss.md)
- [A returning node ran out of heap as it caught up](bug-catch-up-out-of-memory.md)
- [A returning node fetched every status when a few had changed](bug-catch-up-with-retries.md)
- [`certs` used only the first authority in `ca.pem`](bug-certs-drops-second-authority.md)
- [`chaos` expected a long lease to spare a job again and again](bug-chaos-expects-every-loss-spared.md)
- [`chaos` could refuse sound histories of lost leases](bug-chaos-miscounts-losses.md)
- [`chaos` refused the late rerun of a job that had begun](bug-chaos-refuses-rerun-of-begun-job.md)
- [After a failed sync and a power cut, a whole log passed for damaged](bug-cleared-segment-returns.md)
- [The Node.js and Python clients hid why an enqueue timed out](bug-client-timeout-hides-cause.md)
- [Two collapsing downstreams share one limit](bug-collapses-share-a-limit.md)
- [Room that was kept for a compaction stopped the log for good](bug-compaction-claim-stops-log.md)
- [A completed job started at a dispatcher that had been written off](bug-completed-job-starts-at-lost-dispatcher.md)
- [A concurrency that was lifted and set again did not count the jobs that started meanwhile](bug-concurrency-set-again-forgets-leases.md)
- [Concurrent listings ran the node out of heap](bug-concurrent-listings.md)
- [Hundreds of different writes of one policy at once timed out](bug-contended-policy-writes-time-out.md)
- [A copy of a data directory could take its node's place](bug-copy-takes-its-nodes-place.md)
- [A job was charged, and died, for another job's crash](bug-crash-kills-innocent-job.md)
- [A step beside a weekday ticks on days that Vixie cron would not](bug-cron-unlike-unix.md)
- [A range of days could not start with `SUN`](bug-cron-week-from-sunday.md)
- [After a crowd of new clients, an older payload overwrote a newer one](bug-crowd-reorders-one-id.md)
- [A crowd at the HTTP port used up the descriptors, and the node exited](bug-crowd-uses-up-descriptors.md)
- [Over HTTP/1.0, a backup that was cut short looked whole](bug-cut-backup-looks-whole.md)
- [One cut link in a split's last pass stopped the child's range](bug-cut-link-in-split-stops-range.md)
- [One cut link kept jobs from the pollers at both its ends](bug-cut-link-starves-pollers.md)
- [One cut link stopped limited jobs, and failed the statistics](bug-cut-link-stops-limited-jobs.md)
- [Open: a cut link uses up the start of a slow rate](bug-cut-link-uses-up-slow-start.md)
- [A cut-off dispatcher handed out cancelled jobs](bug-cut-off-dispatcher-runs-finished-job.md)
- [Renewals waited 15 s at a cut-off node](bug-cut-off-node-ends-leases.md)
- [A cut-off node gave old policies, and took 15 s to refuse new ones](bug-cut-off-node-serves-policies.md)
- [A worker that could reach no node never told its handler that the lease was lost](bug-cut-off-worker-not-told.md)
- [Damage in the last batch, with a power cut, was dropped in silence](bug-damage-taken-for-torn-write.md)
- [An index that had gone back made the node delete its backlog](bug-damaged-index-deletes-backlog.md)
- [One damaged job stopped every job of its type](bug-damaged-job-stops-its-type.md)
- [One damaged job kept its node from being drained](bug-damaged-job-stops-moves.md)
- [One damaged job kept a shard from going on after `accept-risk`](bug-damaged-job-stops-survivor.md)
- [The copy of a damaged log could pass the quota](bug-damaged-log-copy-passes-quota.md)
- [A damaged log on a full disk was cut with no copy](bug-damaged-log-on-full-disk.md)
- [The dashboard's Cancel deleted a payload that it had not shown](bug-dashboard-cancels-newer-payload.md)
- [The dashboard's actions hit what the page had not shown](bug-dashboard-hits-other-jobs.md)
- [Saving a rate in the dashboard undid another operator's concurrency](bug-dashboard-limits-undo-other-change.md)
- [The dashboard's forecasts were wrong, and parts of it could not be used](bug-dashboard-misleads.md)
- [After a restore, a move to a dead-letter queue dropped the message](bug-dead-letter-move-drops-message.md)
- [An HTTP request that is delayed on its way looks like a new one](bug-delayed-http-copy-looks-new.md)
- [Healthy delayed jobs waited seconds while a mass of others fell due](bug-delayed-jobs-wait-among-pulls.md)
- [After `node remove`, `dev` could not open its directory again](bug-dev-cannot-reopen-after-remove.md)
- [One stopped shard ended a worker's leases on the others](bug-down-shard-ends-other-leases.md)
- [`node drain --wait` never ended on three nodes](bug-drain-waits-for-ever.md)
- [Jobs waited beside a drained dispatcher when the only other one crashed](bug-drained-dispatcher-stands-by.md)
- [A clock that went wrong in small steps was followed for good](bug-drifting-clock.md)
- [An old payload ran long after it was replaced](bug-edit-between-rounds.md)
- [A job that was edited often never started](bug-edited-job-starves.md)
- [An embedded node outlived `close()` on an interrupted thread](bug-embedded-node-outlives-close.md)
- [With `remember_ms`, an empty queue stayed at its quota](bug-empty-queue-at-quota.md)
- [`enqueue` of one job did not say that it might be saved, nor under which ID](bug-enqueue-hides-unknown-id.md)
- [`enqueue` saved one job of a JSON array, and overrode a line's delay of zero](bug-enqueue-misreads-lines.md)
- [An extension cut a long lease short once its dispatcher had died](bug-extend-shortens-after-failover.md)
- [One failed read destroyed intact jobs](bug-failed-read-erases-jobs.md)
- [After an accepted loss, a replica that was merely far behind is set aside](bug-far-behind-replica-diverges.md)
- [Requests that were answered 403 had taken effect](bug-forbidden-yet-done.md)
- [A lease of another cluster could move a job to a dead-letter queue](bug-foreign-lease-moves-job.md)
- [A backup went on in its old format after `raise-format`](bug-format-raised-in-a-backup.md)
- [A replica on a full disk applied its log without any bound on memory](bug-full-disk-fills-memory.md)
- [On a disk that another program had filled, jobs that failed again and again stopped all calls](bug-full-index-keeps-old-rows.md)
- [A shard waits when its majority needs a full replica that lacks jobs](bug-full-majority-lacks-jobs.md)
- [A full node could not start once its index was damaged](bug-full-node-cannot-start-anew.md)
- [A handler that was a generator completed its job without running](bug-generator-handler-completes-job.md)
- [A handler that gave up on a lost lease completed its job](bug-giving-up-completes-job.md)
- [A drain of grown payloads killed every node](bug-grown-payloads-drain.md)
- [Grown payloads ran a listing or a backup out of memory](bug-grown-payloads.md)
- [With tokens, a dispatcher did not hear that a worker has other sources](bug-guard-drops-other-sources.md)
- [Open: a caller that closes its sending side gets a large reply cut short](bug-half-close-cuts-reply.md)
- [Open: a job that hangs at an unnamed poller may be spared its attempt](bug-hang-beside-long-lease.md)
- [Closing the terminal of `work` failed its running jobs](bug-hang-up-fails-jobs.md)
- [A long lease that had ended still held up limited jobs](bug-horizon-outlasts-its-lease.md)
- [A program that keeps taking room can use up the ballast while the index is written](bug-index-room-is-taken.md)
- [On a full disk, large writes to the index stalled a node that had ballast left](bug-index-works-in-borrowed-room.md)
- [After a restore at the same addresses, Java workers stayed idle and said nothing](bug-java-client-outlives-its-cluster.md)
- [Short-lived Java clients stopped plain HTTP enqueues](bug-java-crowd-stops-http-enqueues.md)
- [A Java handler that answered an interrupt by returning completed its job](bug-java-cut-short-completes.md)
- [An interrupted Java enqueue did not name its job](bug-java-interrupted-enqueue-has-no-id.md)
- [A Java job was saved with another job's bytes](bug-java-unknown-keeps-buffer.md)
- [A Java worker failed jobs that only waited for a thread](bug-job-waiting-for-thread-is-charged.md)
- [A purge of very many running limited jobs stalls or stops a node](bug-kept-slots-outgrow-entry.md)
- [A killed node waits for a peer that is down](bug-killed-node-waits-for-peer.md)
- [A standing lag holds senders back where only some types are slow](bug-lag-holds-slow-types-senders.md)
- [Raising the quota of a node on a full file system crashed it](bug-larger-quota-on-full-disk.md)
- [A late cancel removed a newer job](bug-late-cancel-deletes-new-job.md)
- [A late completion let an edit make a second job with one ID](bug-late-complete-doubles-id.md)
- [A concurrency that was set later counted running jobs twice](bug-late-concurrency-counts-jobs-twice.md)
- [An expiry that was set after an outage did not count from the missed ticks](bug-late-expiry-spares-stale-ticks.md)
- [Jobs that were only late drained one to a poll](bug-late-jobs-drain-singly.md)
- [A concurrency that was set later missed running jobs](bug-late-limit-misses-leases.md)
- [A late edit undid a pause, and brought back a schedule](bug-late-policy-undoes-newer.md)
- [A late purge removed jobs that were saved after it had returned](bug-late-purge-deletes-new-jobs.md)
- [A late copy of a resume undid a later, confirmed pause](bug-late-resume-undoes-pause.md)
- [The launcher changed variables of the commands that `work` ran](bug-launcher-changes-variables.md)
- [A concurrency that is set while a shard is silent does not count that shard's leases](bug-limit-set-while-a-shard-is-silent.md)
- [Thousands of leases under a concurrency stop other queues](bug-limited-leases-fill-dispatcher.md)
- [Limited jobs stop while half of the hashes have no majority](bug-limits-need-most-shards.md)
- [Listings that ran at the same time ran the node out of heap](bug-listings-kill-node.md)
- [Listings each waited 15 s, one after another](bug-listings-wait-in-turn.md)
- [Damage in the only log undid every later completion](bug-log-damage-undoes-completions.md)
- [A graceful restart of a lone node started its running jobs again](bug-lone-node-restart-reruns-jobs.md)
- [A long job was charged for the crashes of another dispatcher's job](bug-long-job-beside-other-dispatchers-culprit.md)
- [One shard's long lease made limited jobs wait for another shard](bug-long-lease-holds-up-silent-shard.md)
- [An open receive moved messages by a `RedrivePolicy` that had been removed](bug-long-poll-keeps-old-redrive-policy.md)
- [A look-up missed a job that was being redriven](bug-lookup-during-redrive.md)
- [An only copy that lost its index in a move stayed down](bug-lost-index-in-a-move.md)
- [A Java worker began jobs that it knew it had lost](bug-lost-job-starts-when-thread-frees.md)
- [The slots of many removed jobs stayed taken after their workers had reported](bug-many-cancels-hold-slots.md)
- [Huge batches still ran the smallest node out of heap](bug-many-large-batches-kill-node.md)
- [Many jobs that expired together ran a small node out of heap](bug-mass-expiry-fills-memory.md)
- [A purge of 10,000 running limited jobs ran a node out of heap](bug-mass-purge-of-limited-jobs.md)
- [A merge or a salvage dropped the earlier of two jobs with one ID](bug-merge-drops-earlier-job.md)
- [A merge lifted a queue's pause for one of its types](bug-merge-lifts-queue-pause.md)
- [A merge stopped halfway through its policies](bug-merge-refused-halfway.md)
- [A merge deleted a waiting job for a remembered ID](bug-merge-remembered-id-drops-job.md)
- [Finishing a restore that was cut short ran finished jobs again](bug-merge-reruns-finished-jobs.md)
- [A merge ran a finished job again if its payload had been replaced](bug-merge-reruns-replaced-job.md)
- [A merge brings back a redriven job that has finished](bug-merge-returns-redriven-job.md)
- [A merge skipped jobs that were purged before the format was raised](bug-merge-skips-jobs-purged-before-format-4.md)
- [A merge left out purged jobs that had been redriven or moved](bug-merge-skips-moved-then-purged.md)
- [A merge skipped jobs that had been purged after a partial restore](bug-merge-skips-purged-jobs.md)
- [A merge undid a pause](bug-merge-undoes-pause.md)
- [`/metrics` said `no_workers` for every healthy queue that had a job](bug-metrics-false-no-workers.md)
- [`tidewater_jobs_running` lacked the leases that outlived their dispatcher](bug-metrics-forget-running-jobs.md)
- [A downstream that is mildly overloaded from the start passes for normal](bug-mild-overload-passes-for-normal.md)
- [Two nodes that moved at one restart never found each other](bug-moved-together.md)
- [A job that was confirmed as cancelled started at a dispatcher that the last leader had written off](bug-new-leader-forgets-write-off.md)
- [A file system with no inodes left stopped enqueues and completions](bug-no-inodes-stops-draining.md)
- [The Node.js client's batches could be three times their limit](bug-node-batch-counts-characters.md)
- [A Node.js worker ran a whole poll's blocking handlers in one turn, and lost their leases](bug-node-batch-starves-renewals.md)
- [A job whose handler blocked or crashed from its start expired half done](bug-node-blocking-handler-expires.md)
- [Node.js handlers that blocked for a quarter of the lease still lost leases](bug-node-blocking-still-loses-leases.md)
- [A Node.js enqueue was `NotDone`, and saved](bug-node-not-done-yet-saved.md)
- [A Node.js job with `id: null` was made anew by each try](bug-node-null-id.md)
- [A tokens file that held `null` stopped every node](bug-null-tokens-file-kills-nodes.md)
- [`ok-to-stop` counted on a peer whose disk was hung or full](bug-ok-to-stop-hung-disk.md)
- [A lease of a lost cluster completed another job of the restored one](bug-old-lease-completes-new-job.md)
- [After two accepted losses, a returning disk brought back finished jobs](bug-old-replica-reruns-finished-jobs.md)
- [One slow signed SQS sender got a burst of fast ones refused](bug-one-slow-sqs-sender-refuses-others.md)
- [In a lasting overload, workers dialled their witnesses again and again](bug-overload-redials-witnesses.md)
- [Under lasting overload, jobs were saved after their callers gave up](bug-overload-saves-given-up-jobs.md)
- [After `accept-risk`, a parent kept the range that its child had taken over](bug-parent-forgets-handover.md)
- [A pause applied late if a link was cut](bug-pause-late-in-link-cut.md)
- [Open: a pause does not reach nodes that are cut off with a shard's majority](bug-pause-misses-cut-off-pair.md)
- [A paused Node.js or Python client resent jobs that the shards had forgotten](bug-paused-client-resends-too-late.md)
- [Policies within their limit ran small nodes out of heap](bug-policies-fill-the-heap.md)
- [A poller's job was charged for a crash that another dispatcher's job caused](bug-poller-of-two-dispatchers.md)
- [Open: a poller that does not name its queues is charged for another dispatcher's job](bug-poller-without-header.md)
- [After a graceful restart, polls waited at the wrong dispatcher](bug-polls-stranded-after-restart.md)
- [A purge by time removed a payload that came after the cutoff](bug-purge-by-time-takes-newer.md)
- [A purge left an ID held by an older dead letter](bug-purge-leaves-id-held.md)
- [A job that was removed while it had no concurrency kept no slot](bug-purge-then-concurrency-frees-slots.md)
- [On a slow link, a full batch never got through](bug-python-batch-too-large-for-link.md)
- [A Python callback that enqueued stopped the client](bug-python-callback-stops-client.md)
- [A Python handler's forked children survived SIGTERM, and the worker hung](bug-python-children-ignore-sigterm.md)
- [A proxy's JSON error ended the Python client's threads](bug-python-dies-of-proxy-error.md)
- [A Python enqueue after `fork()` hung](bug-python-enqueue-after-fork.md)
- [One oversized job stopped a Python client's enqueues for a minute](bug-python-oversized-job-stops-client.md)
- [A busy Python worker sometimes ignored SIGTERM](bug-python-worker-misses-sigterm.md)
- [One batch passed a queue's quota several times over](bug-queue-quota-passed-by-batch.md)
- [A queue was refused for its quota while it held a quarter of it](bug-queue-quota-refuses-early.md)
- [Under a rate and a concurrency, a short stall let too many jobs start in a second](bug-rate-bunches-behind-concurrency.md)
- [More jobs started in a second than their rate](bug-rate-is-passed.md)
- [Types with low rates filled the dispatcher, and other queues stopped](bug-rate-limit-pins-types.md)
- [A rate that was lowered during a failover stopped its type](bug-rate-lowered-in-failover-stops-type.md)
- [A node said that it was ready before it had begun to catch up](bug-ready-before-catch-up.md)
- [An SQS redrive policy dropped a newer payload](bug-redrive-policy-drops-newer-payload.md)
- [An enqueue was refused for its token, and saved](bug-refused-after-token-change.md)
- [Jobs were refused while a compaction was making room for them](bug-refused-amid-a-compaction.md)
- [On a file system smaller than the quota, jobs were refused before the log had shrunk](bug-refused-before-the-log-shrinks.md)
- [A type on trial that had to wait held up all those behind it](bug-refused-trial-blocks-others.md)
- [A plain restore deleted a waiting job for a remembered ID](bug-remembered-id-drops-job-in-restore.md)
- [`node remove` let a node go in the middle of its salvage](bug-remove-abandons-salvage.md)
- [A removed replica's log was reused under its last checkpoint](bug-removed-replica-frees-log.md)
- [A poll whose token was removed waited, and was then told to try again](bug-removed-token-gets-late-503.md)
- [A repeated completion was confirmed before its job was dropped](bug-repeated-late-completion-confirms-early.md)
- [A purge's count was low across a failover](bug-repeated-step-counts-too-few.md)
- [An old payload started after its replacement was confirmed](bug-replaced-payload-still-starts.md)
- [A replica that was replaying its log said that it lacked records in it](bug-replaying-peer-disowns-records.md)
- [The end of an older run restarted a new payload's expiry](bug-rerun-restarts-expiry.md)
- [Three fixes need cluster format 4](bug-reruns-below-format-4.md)
- [A late first try brought back a cancelled job](bug-resend-revives-cancelled-job.md)
- [A Node.js or Python resend put an old payload back](bug-resend-undoes-newer-payload.md)
- [An expiry that was sent again took effect again](bug-resent-expiry.md)
- [A resent replacement was answered `saved`](bug-resent-run-again.md)
- [On an ext4 with blocks kept for root, a full disk stopped all completions](bug-reserved-blocks-stop-draining.md)
- [A restarted replica can lack jobs that were saved after `accept-risk`](bug-restart-forgets-fetch.md)
- [After a restart, a hung type took the reserved slots](bug-restart-gives-reserve-to-hung-type.md)
- [A node could not start on a full disk that also held its temporary folder](bug-restart-on-full-disk.md)
- [A restart ran out of heap as it replayed many failures](bug-restart-replays-errors.md)
- [A restore at the quota answered `unknown`](bug-restore-at-quota-is-unknown.md)
- [A restore buried a replaced job under an old dead letter](bug-restore-buries-replaced-job.md)
- [A restore confused a snooze with a delay](bug-restore-confuses-snooze-and-delay.md)
- [A restore stored expiries in a cluster of format 2](bug-restore-ignores-format.md)
- [A backup whose policies were at their limit could not be restored](bug-restore-refuses-full-policies.md)
- [The backup of an upgraded cluster could not be restored](bug-restore-refuses-upgraded-policy.md)
- [A restore restarted the expiry of a job](bug-restore-restarts-expiry.md)
- [A restored rerun started an hour early](bug-restore-runs-rerun-early.md)
- [A restore left out deleted dead letters whose IDs were remembered](bug-restore-skips-deleted-dead-letters.md)
- [After a restore, a begun job's newer payload did not expire](bug-restored-begun-job-never-expires.md)
- [A purge that started from a dry run's cursor left no audit line](bug-resumed-purge-not-audited.md)
- [Retries stopped all calls on a file system that only the node's own jobs had filled](bug-retries-fill-small-file-system.md)
- [A dry run of `retry-now` counted too many](bug-retry-now-dry-run-counts-too-many.md)
- [`retry-now` ended the snooze of a job that had once failed](bug-retry-now-ends-snooze.md)
- [`retry-now` misjudged a job whose payload had been replaced](bug-retry-now-misjudges-replaced-job.md)
- [A due retry waited behind a delayed job that the breaker held](bug-retry-waits-behind-held-job.md)
- [A disk that turned up deleted the last whole copies of jobs that a split had moved](bug-returning-disk-after-split-loses-jobs.md)
- [A lost disk that turned up was erased if its replicas had moved](bug-returning-disk-is-erased.md)
- [A node on a lost disk kept a forked map](bug-returning-disk-keeps-forked-map.md)
- [A lost disk that turned up replaced the cluster's map](bug-returning-disk-rolls-back-map.md)
- [A new payload could not shorten a delay](bug-run-again-keeps-old-delay.md)
- [A shard that moved during its salvage answered without its jobs](bug-salvage-answers-after-move.md)
- [Salvage dropped a later payload whose status it could not read](bug-salvage-drops-later-payload.md)
- [A salvage dropped the last whole copy of a job whose damage the leader had forgotten](bug-salvage-drops-whole-copy.md)
- [A moment of failed reads made a salvage give up an intact index](bug-salvage-gives-up-on-index.md)
- [Salvage could make a job out of a payload's bytes](bug-salvage-invents-jobs.md)
- [A salvage runs a finished job again if every record of its finish is lost](bug-salvage-lacks-every-finish.md)
- [After a loss in a split's child, its old disk brought back finished jobs](bug-salvage-reruns-a-childs-copies.md)
- [Below cluster format 4, a disk that turns up brings back finished jobs](bug-salvage-reruns-below-format-4.md)
- [Salvage ran jobs again whose completion had been confirmed](bug-salvage-reruns-completed-jobs.md)
- [One failed read in a salvage destroyed intact jobs](bug-salvage-skips-failed-read.md)
- [The second lost disk salvaged the same jobs again, though they had finished since](bug-second-disk-reruns-salvaged-jobs.md)
- [The locale changed the IDs and payloads that `enqueue` saved](bug-shell-changes-non-ascii.md)
- [Short-lived Node.js or Python clients ran the nodes out of heap](bug-short-lived-clients-kill-nodes.md)
- [A log that had shrunk for a full disk waited for ever for a commit](bug-shrunken-log-keeps-its-tail.md)
- [A good job was charged when its worker died with its connection open](bug-silent-crash-kills-good-job.md)
- [A lease that began before its concurrency was not counted once its shard was silent](bug-silent-shard-forgets-late-limited-lease.md)
- [A slot was lost if its job ended while the subscription was connecting](bug-slot-leaks-while-connecting.md)
- [A slow answer set a right clock back, and a retry ran early](bug-slow-answer-sets-clock-back.md)
- [One slow HTTP producer stopped every other enqueue at its node](bug-slow-producer-stops-http.md)
- [A slow rate charged a start that no job used](bug-slow-rate-counts-unused-start.md)
- [A few slow workers got other queues' replies refused](bug-slow-readers-refuse-other-pollers.md)
- [Slow types delay healthy ones where they outnumber the slots](bug-slow-types-outnumber-slots.md)
- [A valid 1 MiB job stopped a node whose file system was small](bug-small-disk-large-job.md)
- [As root on a small, full ext4, a node that had lost its index did not start](bug-small-ext4-seems-to-have-room.md)
- [A small temporary folder refused a large batch for ever](bug-small-temp-folder-refuses-bodies.md)
- [A node crashed at every start after its memory was lowered](bug-smaller-memory-crash-loop.md)
- [A node over a lowered quota gave up its ballast, and a full disk then stopped the drain](bug-smaller-quota-drops-ballast.md)
- [After the quota was lowered, enqueues never resumed](bug-smaller-quota-never-resumes.md)
- [A restart with a smaller quota stopped all draining](bug-smaller-quota-stops-draining.md)
- [A few snoozes backed a healthy type off](bug-snoozes-back-off-type.md)
- [Two new nodes that died during a split could not be removed](bug-split-child-lost-blocks-removal.md)
- [After `accept-risk` and a split, a node that returned brought back finished jobs](bug-split-defeats-survival.md)
- [A split put two of three copies in one zone](bug-split-ignores-zones.md)
- [Jobs saved after `accept-risk` were lost if their shard was splitting](bug-split-misses-jobs-after-loss.md)
- [Open: under a control leader of 5226a23d, a split can leave its range unserved](bug-split-stuck-under-old-controller.md)
- [A split never ended while a few delayed jobs failed](bug-split-with-retries.md)
- [A split that ended without a control majority stopped its range](bug-split-without-control.md)
- [A burst of signed SQS sends was refused on a healthy cluster](bug-sqs-burst-refused-for-memory.md)
- [SQS's counts left out most of a queue with many message groups](bug-sqs-count-omits-many-groups.md)
- [SQS went by the machine's clock](bug-sqs-goes-by-machine-clock.md)
- [One queue's messages in flight filled every dispatcher](bug-sqs-in-flight-stops-other-queues.md)
- [SQS `ListQueues` listed no queues at a node that was cut off](bug-sqs-list-omits-queues.md)
- [Waiting `ReceiveMessage` calls kept their whole bodies](bug-sqs-long-polls-kill-node.md)
- [Moving a backlog to an SQS dead-letter queue ran the node out of heap](bug-sqs-mass-move-kills-node.md)
- [An SQS message reached its dead-letter queue twice](bug-sqs-message-moved-twice.md)
- [An SQS message that always failed never ended](bug-sqs-message-never-ends.md)
- [An SQS receive of ten large messages got no reply](bug-sqs-reply-too-large.md)
- [`MessageRetentionPeriod` took any text](bug-sqs-retention-unchecked.md)
- [An SQS SDK's retry made a second message](bug-sqs-retry-makes-second-message.md)
- [A token's first SQS call used queue attributes of any age](bug-sqs-stale-queue-delay.md)
- [SQS messages that timed out halved their queue's limit on messages in flight](bug-sqs-timeouts-cap-in-flight.md)
- [After an outage, a schedule's stale ticks ran though they had an expiry](bug-stale-ticks-run.md)
- [After a stall, healthy types shared the slow types' limit for minutes](bug-stall-limits-healthy-types.md)
- [Small signed requests kept a stalled line of SQS bodies alive](bug-stalled-line-kept-alive.md)
- [Expiry: late starts of limited jobs, and a begun job that expired](bug-started-job-expires.md)
- [A node that woke from a pause counted its shards' jobs twice](bug-stats-count-a-shard-twice.md)
- [After a split, statistics count the child's jobs twice for a while](bug-stats-count-strays.md)
- [After a restart, running jobs counted as waiting](bug-stats-forget-running-jobs.md)
- [Above six nodes, statistics left out a live node that was marked down](bug-stats-omit-node-marked-down.md)
- [`status` gave a full count, and said that it left out every shard](bug-status-misnames-what-it-lacks.md)
- [`status` exited 0 while hashes had no owner](bug-status-misses-unowned-hashes.md)
- [On a disk that another program had filled, many failures stopped all calls](bug-statuses-need-free-room.md)
- [A backup that was read steadily at 80 KB/s was cut off](bug-steady-reader-is-cut-off.md)
- [Enqueues that were not awaited swapped order](bug-submit-swaps-order.md)
- [A schedule with `SUN-THU` crashed every node of the last release](bug-sunday-cron-kills-old-nodes.md)
- [Open: a survivor that was catching up loses jobs that are saved after `accept-risk`](bug-survivor-ahead-of-its-log.md)
- [A crash suspect stopped its worker's other queues](bug-suspect-stops-other-queues.md)
- [A dispatcher that held only crash suspects called for no worker](bug-suspects-call-no-worker.md)
- [Some flipped bits of the index's tables were not mended](bug-table-bit-not-mended.md)
- [A follower's shrunken log can be too small for what a new leader must commit](bug-tail-outgrows-shrunken-log.md)
- [After a salvage, every past tick made its job again](bug-ticks-after-salvage.md)
- [Thousands of ticks a second fell ever further behind](bug-ticks-fall-behind.md)
- [The simulator wanted a schedule's ticks while dead letters filled the disks](bug-ticks-wait-for-room.md)
- [An enqueue that timed out unsent was a refusal](bug-timeout-is-a-refusal.md)
- [Clients with TLS settings sent their token in clear](bug-tls-option-ignored.md)
- [Each token kept its own copies of the cluster map](bug-tokens-copy-the-map.md)
- [A sender that trickled held up every other large frame on the native port](bug-trickler-holds-large-frames.md)
- [Two nodes that start cold may take the wrong one of their clocks](bug-two-clocks-at-a-cold-start.md)
- [A large batch of jobs beside a large batch of outcomes ran the smallest node out of heap](bug-two-large-batches-kill-node.md)
- [Two old disks, or one old and one lost, go unnoticed](bug-two-old-disks.md)
- [A shard that never had a job made nodes give up all their replicas](bug-unformed-shard-sets-nodes-aside.md)
- [One unreadable sector kept a node from starting](bug-unreadable-sector-keeps-node-down.md)
- [A job that no worker saw was charged after a link cut](bug-unseen-job-dies-after-link-cut.md)
- [A caller with no token stopped every enqueue, poll and outcome at a secure node](bug-unsigned-request-stops-http.md)
- [A job that is given back unstarted, once its lease is on record, uses its slow rate's start](bug-unstarted-job-uses-slow-start.md)
- [`work --until-idle` took an outage for an empty queue](bug-until-idle-hides-outage.md)
- [Valid items were refused for what came with them](bug-valid-items-refused.md)
- [A weight did almost nothing among as many backlogged types as slots](bug-weight-ignored-among-many-types.md)
- [Wide damage to the index could be "mended" as one flipped bit](bug-wide-damage-mended-as-one-bit.md)
- [`work` could not kill a command's children while its payload was unread](bug-work-cannot-kill-large-payload.md)
- [`work` failed a job whose command had exited 0](bug-work-fails-command-that-exited-0.md)
- [`work --json` failed good jobs once it could not write its report](bug-work-json-fails-good-jobs.md)
- [`work` exited on `wrong_cluster` and left its commands running](bug-work-leaves-commands-running.md)
- [Closing one Python or Node.js worker waited for the client's other workers](bug-worker-close-waits-for-other-worker.md)
- [A worker that fails only one of its types keeps getting that type](bug-worker-fails-one-type.md)
- [Workers that do not fit in dispatch memory take turns of seconds](bug-workers-beyond-memory-take-turns.md)
- [Workers stayed with a cut-off node](bug-workers-stay-at-cut-off-node.md)
- [An interrupted Java handler completed its job behind a plain `Executor`](bug-wrapped-executor-completes-interrupted-job.md)
- [Some wrong command lines exited 1](bug-wrong-command-line-exits-1.md)
- [A full node with young shards stopped on a damaged log, though it had peers](bug-young-shard-seems-alone.md)
- [Losing a zone stopped a shard that was moving within it](bug-zone-lost-in-a-move.md)
