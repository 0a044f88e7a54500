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
| Where is a job's life defined? | [job-lifecycle](job-lifecycle.md) |
| Who raises the cluster's format, and how is a rollback kept possible? | [self-raising-format](self-raising-format.md) |
| How is a secret replaced with no stop, and who writes an audit line? | [rotating-secrets](rotating-secrets.md) |
| What does a site's own set-up do to a start? | [starting-anywhere](starting-anywhere.md) |
| Why does 0.5.0 serve only format 7, and what does its one stop cost? | [one-stop-upgrade](one-stop-upgrade.md) |
| How much code does nothing reach, and what is written twice? | [unreached-code](unreached-code.md) |

## Keeping every job

| Question | Entry |
|---|---|
| How is a group founded exactly once? | [founding](founding.md) |
| When may a replica with an old or empty disk vote? | [returning-replica](returning-replica.md) |
| Can a node restart while a peer is down? | [farewell](farewell.md) |
| What happens when most copies of a shard are lost? | [lost-majority](lost-majority.md) |
| Whose files may a node salvage? | [folders-from-elsewhere](folders-from-elsewhere.md) |
| What may recovery build on after a crash? | [durable-recovery](durable-recovery.md) |
| What does one flipped bit cost? | [flipped-bits](flipped-bits.md) |
| What does RocksDB do on a bad disk? | [index-faults](index-faults.md) |
| How are jobs got back from a damaged replica? | [salvage](salvage.md) |
| How does a full disk still drain? | [full-disk](full-disk.md) |
| What is a backup? | [backup](backup.md) |
| How does a cluster survive the loss of its region? | [standby](standby.md) |
| What if one clock is wrong? | [cluster-time](cluster-time.md) |
| What if every clock is stepped, or a machine is paused? | [steady-cluster-time](steady-cluster-time.md) |
| What becomes of a job on a disk that turns up? | [salvaged-dead-letters](salvaged-dead-letters.md) |
| Why does an only copy not recover by itself? | [one-copy-like-three](one-copy-like-three.md) |
| Which faults are beyond any fix? | [what-cannot-be-fixed](what-cannot-be-fixed.md) |
| Why did one loss take three runs of `accept-risk`? | [one-acceptance](one-acceptance.md) |
| What may a restore, a merge or a salvage do to the jobs that a shard has? | [import-only-adds](import-only-adds.md), which replaced [payload-identity](payload-identity.md) and [tick-lineage](tick-lineage.md) |
| When may a plan put two copies in one zone? | [zones](zones.md) |
| How is a drill's copy told from a node that has moved? | [drills](drills.md) |

## Right answers

| Question | Entry |
|---|---|
| How does a cluster, and its copy, come to have one time? | [one-time](one-time.md) |
| How are plain jobs dated after a pause, with no round trip? | [dating-after-a-pause](dating-after-a-pause.md) |
| How is a backup of one moment? | [backup-at-a-cut](backup-at-a-cut.md) |
| How does a promotion avoid choosing loss? | [promotion](promotion.md) |
| Why does a final job ask its parts? | [roll-calls](roll-calls.md) |
| Why does each outbox row leave a receipt, and at what cost? | [outbox-receipts](outbox-receipts.md) |
| Where is an ID deduplicated? | [dedup-in-the-log](dedup-in-the-log.md) |
| How are IDs kept apart by queue? | [ids-by-queue](ids-by-queue.md) |
| Which shard gets a job? | [routing-by-id](routing-by-id.md) |
| When does a client resend? | [resends](resends.md) |
| What if a passed-on request comes twice? | [repeated-requests](repeated-requests.md) |
| Who may call a lease stale? | [stale](stale.md) |
| Which extension of a lease counts, and when has a job begun? | [lease-revisions](lease-revisions.md) |
| Who renews a lease while its worker is busy? | [renewals-beside-the-work](renewals-beside-the-work.md) |
| What becomes of jobs that go down with a connection? | [lost-deliveries](lost-deliveries.md) |
| Which job is charged when a worker crashes? | [crash-suspects](crash-suspects.md) |
| How are crash suspects kept from holding up other jobs? | [suspects-apart](suspects-apart.md) |
| What if a handler is cut short, hangs or computes? | [handlers](handlers.md) |
| How does a limit hold through a failover? | [limits](limits.md) |
| How do jobs expire without scans? | [expiry](expiry.md) |
| How is a running job's payload replaced? | [run-again](run-again.md) |
| How does each tick make exactly one job? | [schedules](schedules.md) |
| What if nodes disagree about a time zone? | [recorded-zones](recorded-zones.md) |
| How are rights checked when a request names no queue? | [rights-by-queue](rights-by-queue.md) |
| Why did a full cluster look healthy? | [honest-health](honest-health.md) |
| Where does a removal's bound come from? | [removal-bounds](removal-bounds.md) |
| When is an edit of a policy confirmed? | [edits-in-force](edits-in-force.md) |
| When may a dispatcher start a job? | [start-lease](start-lease.md) |
| When is a delivery too old to start? | [late-deliveries](late-deliveries.md) |
| How are five minutes of SQS calls kept in bounded memory? | [sqs-calls](sqs-calls.md) |
| How is a queue's quota kept exact across shards? | [queue-quotas](queue-quotas.md) |
| How does a dispatcher learn of leases that it does not hold? | [left-leases](left-leases.md) |
| How do jobs run in order, with no memory for a key? | [order-keys](order-keys.md) |
| How are dead letters aged out? | [keep-dead](keep-dead.md) |
| Where are finished jobs and their results kept? | [finished-jobs](finished-jobs.md) |
| Where does a shard keep its small kinds of state? | [shard-tables](shard-tables.md) |
| How are a batch's parts counted exactly, and follow-ups made once? | [batches](batches.md) |
| What may a replica show once it has missed records of finished jobs? | [missed-records](missed-records.md) |

## The disk

| Question | Entry |
|---|---|
| Why one log for all groups? | [write-ahead-log](write-ahead-log.md) |
| Buffered writes or O_DIRECT? | [log-writes](log-writes.md) |
| What holds up the log's writer? | [log-files-ahead](log-files-ahead.md) |
| Must a commit wait for the leader's disk? | [commit-without-the-leader](commit-without-the-leader.md) |
| Must a finished job be written three times? | [trailing-follower](trailing-follower.md) |
| Must a backlog, when the disk is the limit? | [owed-payloads](owed-payloads.md), [coded-fragments](coded-fragments.md) |
| Can owing begin before the tail is hurt? | [owing-early](owing-early.md) |
| Are survivors copied, or segments kept? | [spilling](spilling.md) |
| How is a backlog written only once? | [write-once](write-once.md) |
| What does a stall ask of the disk? | [stall-bytes](stall-bytes.md) |
| Why did keeping segments seem to slow enqueues? | [backlog-tails](backlog-tails.md) |
| How does a spill not hold up the log? | [spill-latency](spill-latency.md) |
| Why is a deep backlog cheap? | [depth](depth.md) |
| What do delayed jobs cost? | [delayed-jobs](delayed-jobs.md) |
| How is a new ID found to be new? | [id-lookups](id-lookups.md) |
| Why are slots and IDs in blobs? | [index-blobs](index-blobs.md) |
| How do purge and redrive work at depth? | [bulk-operations-at-depth](bulk-operations-at-depth.md) |
| What does losing a node cost under a backlog? | [repair-at-depth](repair-at-depth.md) |
| How does a far replica catch up? | [far-catch-up](far-catch-up.md) |
| Where are payloads compressed, and how? | [compression](compression.md) |
| Why was a start after a power cut slow? | [power-loss-start](power-loss-start.md) |

## CPU and latency

| Question | Entry |
|---|---|
| Where did the time go? | [hot-path](hot-path.md) |
| Why does the dispatcher have its own thread? | [two-threads](two-threads.md) |
| How many threads should a job cross? | [threads-by-load](threads-by-load.md) |
| Where does a busy node wait? | [pacing](pacing.md) |
| Which thread owns a socket, and when is it read? | [loops-and-beats](loops-and-beats.md) |
| How is the beat set, and what do callers get who wait for each enqueue? | [waiting-callers](waiting-callers.md) |
| Which packets can go, and when should the beat grow? | [beat-by-need](beat-by-need.md) |
| How many packets does a job take? | [packets-of-a-job](packets-of-a-job.md) |
| How does the main job compare with 0.4.0? | [closing-figures-0.5.0](closing-figures-0.5.0.md), [figures-at-6bf87383](figures-at-6bf87383.md), [figures-at-a445ebd8](figures-at-a445ebd8.md) |
| What did each step of the fast path gain? | [fast-path-steps](fast-path-steps.md) |
| Can the JDK's cache replace the warm-up? | [aot-cache](aot-cache.md) |
| Why is a node slow when it has just started? | [cold-start](cold-start.md) |
| Is a payload sent to the dispatcher, or referred to? | [payload-to-dispatcher](payload-to-dispatcher.md) |
| How does the relay feed a dispatcher? | [relay](relay.md) |
| Why are young jobs streamed, and old backlogs opened gradually? | [young-jobs](young-jobs.md) |
| How does a small node get warm before it leads? | [warm-return](warm-return.md) |
| Why do the first seconds of a drain hurt? | [drain-onset](drain-onset.md) |
| Why did enqueues wait behind a drain? | [urgent-first](urgent-first.md) |
| What can be taken off the log's loop? | [lighter-loop](lighter-loop.md) |
| Why did a backlog of 100,000 types cost leaders? | [long-rounds](long-rounds.md) |
| Why were enqueues slow in a brownout? | [brownout-tail](brownout-tail.md) |
| Why does a job cost the log's thread so much, and do JVM flags help? | [cache-misses](cache-misses.md) |
| What do huge pages gain? | [huge-pages](huge-pages.md) |
| What do the compiler and the collector cost? | [compiler-time](compiler-time.md) |
| What does an order key's turn cost? | [key-turns](key-turns.md) |
| Where does the Java client's CPU go? | [client-cpu](client-cpu.md) |
| How short can a failover be? | [failover](failover.md) |
| How does a node take over a shard in an incident? | [taking-over](taking-over.md) |

## Overload and odd shapes

| Question | Entry |
|---|---|
| How are senders held back without a refusal? | [back-pressure](back-pressure.md) |
| How does a flood delay only itself? | [enqueue-turns](enqueue-turns.md) |
| How does a cluster past its capacity go on finishing jobs? | [past-capacity](past-capacity.md) |
| Who decides what a busy node holds back? | [one-governor](one-governor.md) |
| How does a client tell a busy node from a dead one? | [busy-or-dead](busy-or-dead.md) |
| How does a node tell a slow peer from a lost one? | [slow-nodes](slow-nodes.md) |
| How can there be any number of queues and types? | [many-names](many-names.md) |
| What if every worker lists different types? | [different-lists](different-lists.md) |
| What if a dispatcher has more records than room? | [full-dispatcher](full-dispatcher.md) |
| What did `--memory` not count? | [memory-bound](memory-bound.md) |
| How is the memory of HTTP requests bounded? | [http-memory](http-memory.md) |
| How is a peer found, and known to be the right one? | [addresses](addresses.md) |
| Which recursions follow the data? | [recursion](recursion.md) |

## Isolation

| Question | Entry |
|---|---|
| How does a late healthy type stay out of the slow types' limit? | [judging-by-present-runs](judging-by-present-runs.md) |
| How are worker slots shared by feedback? | [slot-controller](slot-controller.md) |
| How was that controller made simpler? | [slot-controller-rebuilt](slot-controller-rebuilt.md) |
| How were they shared before, and why did the first adaptive try lose? | [slot-policy](slot-policy.md) |
| Which types did the earlier policy starve? | [starved-types](starved-types.md) |
| Why did healthy jobs wait beside free slots? | [healthy-waits](healthy-waits.md) |
| How does an urgent job pass a backlog? | [priority](priority.md) |
| How do tenants take turns? | [tenants](tenants.md) |
| How is one tenant found, paused or limited? | [tenant-limits](tenant-limits.md) |

## Scale

| Question | Entry |
|---|---|
| Where do shards go? | [placement](placement.md) |
| How do moves and splits copy as little as they can? | [one-plan](one-plan.md) |
| How do 1,000 nodes avoid connecting to one another? | [circles](circles.md) |
| How does one queue use several dispatchers? | [wide-queues](wide-queues.md) |
| Who decides where a queue is dispatched, and how is that handed over? | [seats](seats.md) |
| What do a kill, a return and a join cost healthy jobs? | [hand-over](hand-over.md) |
| Where does a worker go, and how wide is a queue? | [placing-workers](placing-workers.md) |
| How is work taken off a slow node? | [room](room.md), which replaces [relieving-slow-nodes](relieving-slow-nodes.md) |
| When is a node that still answers replaced? | [sick-nodes](sick-nodes.md) |
| How is a leader elected on slow disks? | [slow-votes](slow-votes.md) |
| What if nobody reads the log? | [unread-log](unread-log.md) |
| How do large jobs share a full link? | [full-links](full-links.md) |
| How was scale first measured? | [scale](scale.md) |
| What happened at ten times the load? | [scale-out](scale-out.md) |
| Why did a job cost more on more nodes? | [cost-of-size](cost-of-size.md) |
| Where does an enqueue's time go on three machines? | [three-machines](three-machines.md) |
| Where does the main job's time go at full size, and past it? | [where-the-time-goes](where-the-time-goes.md) |
| What do clusters of small machines carry? | [small-machines](small-machines.md) |
| Why do jobs wait when two-core nodes fail over? | [calm-failover](calm-failover.md) |
| What happened in a brownout of a full hour? | [real-hour](real-hour.md) |

## Interfaces

| Question | Entry |
|---|---|
| One client for a gateway, or one for each event loop? | [gateway-clients](gateway-clients.md) |
| Can a lightly loaded node cost half as much? | [light-load](light-load.md) |
| How does one job a request reach 45,000 a second? | [single-jobs](single-jobs.md) |
| Why BoringSSL, and what does a handshake cost? | [native-tls](native-tls.md) |
| Why were the Node.js and Python workers slow? | [slow-pollers](slow-pollers.md) |
| How does a bulk operation keep no state on a node? | [bulk-operations-over-http](bulk-operations-over-http.md) |
| How are the resends of HTTP clients recognised? | [http-resends](http-resends.md) |
| What ID does an Active Job retry get, and should a PHP request number its jobs? | [ruby-and-php-clients](ruby-and-php-clients.md) |
| How do five clients get batches without five copies of the rules, and when does a bulk call start? | [batches-and-bulk-in-the-clients](batches-and-bulk-in-the-clients.md) |
| How does a committed row make exactly one job? | [outbox](outbox.md) |
| How does the Go client differ from its siblings, and how fast is it? | [go-client](go-client.md) |
| Where do SQS and Tidewater disagree? | [sqs-mapping](sqs-mapping.md) |
| How does an SQS message return for ever? | [sqs-hand-back](sqs-hand-back.md) |
| Which SQS queues exist, and how large may attributes be? | [sqs-queues](sqs-queues.md) |
| Whose trace does a batched job carry? | [trace-of-each-job](trace-of-each-job.md) |
| How does the dashboard know when an incident began? | [history](history.md) |
| How are the manual's recipes kept true? | [recipes](recipes.md) |
| Can a newcomer use the manual? | [first-reading](first-reading.md) |
| What does monitoring say when it does not know? | [unknown-is-an-answer](unknown-is-an-answer.md) |
| How does the dashboard forecast? | [dashboard-forecasts](dashboard-forecasts.md) |

## Checking and measuring

| Question | Entry |
|---|---|
| How far were the first fixes since 0.5.0 checked? | [checks-of-the-first-fixes-0.6.0](checks-of-the-first-fixes-0.6.0.md) |
| What may delete, cut or overwrite stored data? | [deletions](deletions.md) |
| What has the simulator found? | [simulator](simulator.md) |
| Which test guards each bug that a seed found? | [seeds-to-tests](seeds-to-tests.md) |
| Do real upgrades and the old reproductions pass on 0.3.0? | [closing-checks](closing-checks.md) |
| What did 0.4.0's fixes cost, and do its large runs pass? | [closing-checks-0.4.0](closing-checks-0.4.0.md) |
| Do 0.5.0's promises hold for clients under faults? | [closing-record-0.5.0](closing-record-0.5.0.md) |
| Do 0.5.0's last changes hold for a new tester? | [closing-last-changes-0.5.0](closing-last-changes-0.5.0.md) |
| Do the old reproductions pass on 0.5.0? | [closing-checks-0.5.0](closing-checks-0.5.0.md) |
| Do real upgrades, a deep backlog and the package pass on 0.5.0? | [closing-upgrades-0.5.0](closing-upgrades-0.5.0.md) |
| What do 0.5.0's fixes cost the main job? | [cost-of-right-answers](cost-of-right-answers.md) |
| How are the tests kept quick, and their verdicts steady? | [test-stages](test-stages.md) |
| What have checks from outside found? | [outside-check](outside-check.md) |
| Can the load generator be believed? | [load-generator](load-generator.md) |
| What do the features cost a job that uses none? | [unused-features](unused-features.md) |
| How are other queues measured fairly? | [peers](peers.md) |
| What was measured up to ff5f4c3? | [figures-at-ff5f4c3](figures-at-ff5f4c3.md) |
| What was measured on 0.2.0? | [figures-at-0.2.0](figures-at-0.2.0.md) |
| What did the runs for 0.2.0 show? | [closing-runs](closing-runs.md) |
| What do many machines carry, and how calm are faults there? | [many-machines](many-machines.md) |
| What did the sweeps for 0.5.0 show? | [closing-sweeps-0.5.0](closing-sweeps-0.5.0.md) |
| How is every combination of features checked? | [reference-model](reference-model.md) |
| How are two processes kept from being one node? | [fencing-by-run](fencing-by-run.md) |
| What do an ID's earlier jobs leave behind? | [jobs-of-one-id](jobs-of-one-id.md) |

## Bugs

[bugs/](bugs/README.md) has an entry for each. [One table](known-bugs-account.md) accounts for every bug and weak promise that was known of 5226a23d.
[Another](fates.md) gives the fate of each that was known of e3d323c4, or found since. See also [the review of loosened checks](checks-reviewed.md), and [what each operation does with each kind of state](kinds-of-state.md).
