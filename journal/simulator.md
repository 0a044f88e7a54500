# The simulator, and what it found

## The problem

The consensus core is ours, and the promises span five state machines and the client. Each module's own tests passed, or were
still being written, when they first ran together. On that first run 83 of 100 seeds failed, 36 of them on a check that was wrong.

## Choices

- **Check at the node's edge.** A witness sees what each node hears and says, and a tap sees the relay's messages. An answer that
  the client never received still binds the cluster, and a `duplicate` must have been true between the request's arrival and the
  reply, which is far tighter than the client's view. Checking clients alone was not built.
- **Every enqueue has its own payload.** A delivery therefore names the call that made it, and one call that makes two jobs is seen
  at once.
- **Terms decide who is bound, not time.** A deposed leader may rightly relay a job that has finished elsewhere.
- **Mild weathers beside the storm.** Under all faults any job may run again, so a storm cannot see a needless rerun. Seven of the
  bugs below were first seen in a mild weather.
- **Tiny sizes.** A 2 MB quota has a 256 KB log. That reaches the wedges within seconds, but proportions are off in places: producers
  are held to 64 KB in flight, because a real client's 1 MB batch would be half the quota.
- **Log templates as coverage.** Counting the nodes' debug lines needs no hook in product code.

Of 4,000 seeds, 2,836 had a catch-up, 1,463 a compaction, 1,218 a split, 1,165 a recognised resend, 1,015 a crash inside a disk task,
449 a torn write, 447 a refusal at quota and 174 a repair. Only 27 met damage in the middle of the write-ahead log at start-up.

## Bugs

Of the first ones, below, one could lose saved jobs, two gave a wrong answer, and most left a node or a shard waiting for ever.

| Seed | Seen as | Cause |
|---|---|---|
| 135036 | A shard with two histories, one of them empty | Its founder returned on a disk from the 60 ms in which it was the only voter, while both peers were down, and led after a second's silence. It now waits for every replica in its map |
| 6859 | A job from an enqueue that was answered `duplicate` | The first try was delayed past the resend and the original's end. A sender's mark now fences older requests |
| 110836 | Dead letters that a full sweep missed | Between a parent's seal and the new map, the sweep went on from the parent's old end |
| 594 | A completed job relayed | It finished while it waited in the relay's outbox |
| 68 | A needless rerun | A repeated old failure was answered `ok`, and revoked the job's later lease |
| 2184 | A needless rerun | A removed node stopped with leases not yet recorded |
| 101485 | A needless rerun | A graceful stop did not wait for unconfirmed outcomes |
| 92 | An offer after 1.4 s | After a join, a queue stayed with a dispatcher that its workers had left |
| 30488 | Jobs bouncing for ever | A resize crossed a move, and reopened a subscription that the worker had forgotten |
| 1 | An exception | Truncating a log checked its bound after moving it |
| 54 | A shard without a leader | An elected node served its state only after a commit, for which its followers needed that state |
| 2034 | A shard without a leader | Uncommitted entries filled the write-ahead log, so no vote could be recorded |
| 364 | A shard stuck at quota | Spills took compaction's room, and a full replica would not fetch saved jobs |
| 33623 | A cluster stuck on a full file system | Our fix for 364 kept room for compaction even with no garbage |
| 109586, 118102 | A node stuck on a full file system | Spills went by an old measurement, and our fix for 33623 let them into the index's room |
| 119309 | A node whose log stayed full | Consensus ignored a late installation, and so never heard of its checkpoint |
| 5750 | A cluster stuck after one flipped bit | A node with a damaged map waited for a control group that was waiting for it |
| 42315 | A node that never rejoined | With its identity damaged too, it took itself for a founder |
| 132207 | An offer after 2.1 s with no fault | Sessions and idle types had used up a 64 KB dispatcher's records, so a waiting type went unnoted until a new round. Starting that round sooner alone still gave 1.6 s. Types with work now evict those without, and have room that sessions cannot take |
| 6709 | A shard without a leader for good | A leader with an old map undid a move, and made a voter of a node that had deleted its replica. A leader now changes voters only after hearing from control in its own term |
| 312799 | Dead letters listed twice | A split overtook the listing, and the child was walked from its start |
| 401437 | Jobs waiting for ever | A dispatcher short of memory noted no type that had no worker there, and so called none |
| 1455, 21159, 601113 | Needless reruns | A range given away before an inherited dispatcher had answered; a removed or stopping dispatcher that left while it could still be fed |
| 18104 | An attempt not charged | An expiry that a clock jump had made void was confirmed |
| 304169 | Disk never freed | A read that outlived its replica made a deleted file anew |
| 3886, 9210, 1029650 | Stalls on a full disk | The ballast was kept though the map could not be saved; a damaged identity file blocked a start; a stuck leader would not hand over to full peers |
| 5564 | Disk never freed | A replica removed on a full disk waited for a retry that nothing ran |

Most fixes change a seed's path, so its passing afterwards proves little; the evidence is that the symptom did not come back in later
seeds. The full file system took three tries, and its failures were rare (two in 20,000 seeds), so it is the least certain.
Seed 364 failed a second time, on a later commit, for the cause of 33623. Reading that seed also showed that the write-ahead log could grow into the last room of a small disk. It now stops short.

The checks were wrong four times: look-ups do not show remembered IDs; a node's figures can pair a new term with its old role for
one batch; a handover is no election; and an empty node may refuse to start on a full disk. The model once kept a dead connection
open long after its host was back. Asking why led to TCP keep-alive on real client connections.

## Planted bugs

At a8bcca3 all 18 were caught. The check is the first that a seed trips, which need not be the aptest.

| Patch | First seed | Check |
|---|---|---|
| `abridged-live-job` | 0 | `STATS_EXACT` |
| `abridged-numbers-reused` | 2 | `STATS_EXACT` |
| `ack-from-old-disk` | 21 | `RESEND_MAKES_ONE_JOB` |
| `compaction-drops-live-job` | 0 | `DEAD_LETTERS_EXACT` |
| `damage-served` | 26 | `PAYLOAD_INTACT` |
| `duplicate-from-deposed-leader` | 33 | `DEDUP_LINEARIZABLE` |
| `empty-answer-trusted` | 4507 | `CLUSTER_RECOVERS` |
| `ending-forgotten-by-new-leader` | 6 | `RESEND_GETS_SAME_ANSWER` |
| `long-lease-not-kept` | 6 | `LONG_LEASE_SURVIVES` |
| `outcome-forgotten-in-failover` | 12 | `NO_NEEDLESS_RERUN` |
| `reply-before-fsync` | 1 | `ONE_LEADER_A_TERM` |
| `reply-before-majority` | 0 | `CLUSTER_RECOVERS` |
| `resend-not-recognised` | 2 | `REFUSED_JOB_NOT_SAVED` |
| `routed-request-lost` | 91 | `EVERY_CALL_ANSWERED` |
| `spill-folder-not-synced` | 3 | `EVERY_JOB_FINISHES` |
| `stale-without-asking` | 21 | `STALE_IS_FINAL` |
| `sweep-skips-split` | 14 | `DEAD_LETTERS_EXACT` |
| `vote-from-old-disk` | 19 | An exception in a checkpoint |

The 200 seeds of the tests would miss `empty-answer-trusted`, and on some commits `duplicate-from-deposed-leader`, which once took 686 seeds.

## Fuzzing

One run of Jazzer found nothing: 4.6 million inputs for frames, 3.2 million for messages and records, 329,000 for requests to a running
node, and 88,000 for damaged files, in ten minutes all told. It cannot forge a CRC32C, so it tests that damage is caught, and reaches the
decoders behind the checksums only through the second target.

## Five seeds at f0e74db

| Seeds | Seen as | Cause | Fix |
|---|---|---|---|
| 2001168, 2052580 | Jobs of a wide queue wait for a minute | An order to move reached the only worker after the map that drained the node it named. Only a change of the ranking cancels a move, and that had passed | A worker follows a move only to a node that hears calls for workers |
| 2092604 | The quota is passed by 1% | Five catch-ups grew a new node's index past its room within the 250 ms between two measurements | A write counts the index as at least 64 bytes a job |
| 2095165 | The quota is passed by 2.5% | A removed replica left the accounts at once, and its files 110 ms later | It counts until it is erased |
| 2054521 | An offer is 2.5 s late | A job had just gone to a draining dispatcher when its shard changed leader. Only the dispatcher last fed was recalled, and the new leader had never fed that one | Choosing a dispatcher recalls from every one that has jobs and is not among the first two |

We had suspected idle workers that stay put, and the cut of the index's reserve. The first played no part, and the check on writes had never used the second.

With all four fixes the five seeds passed at f0e74db, which showed nothing: each left its old path seconds before the trouble.
So we switched on one fix at a time, at a simulated moment just before its cause. Each seed then passed, and still failed with none switched on.
Seeds 3,000,000 to 3,004,499 then passed at 7456587, too few to show faults as rare as these.

## Wider runs

At b2360f3 one seed in 36,000 failed, so we asked what the seeds did not reach. JaCoCo over 600 of them ran 1,876 of the 2,004 lines that the 17 commits after c0f6605
had changed in the simulated code. No seed had an ID of over 48 bytes, a worker large enough to divide its slots, or workers that took turns. Worse, since circles came,
every seed had sent its heartbeats by way of a deputy, which no small cluster does. All four were added, then drained nodes that are taken back, and long errors.
Batches of one weather did the rest, as a bug that needs one weather shows 14 times sooner in it.

| Seeds | Seen as | Cause | Test |
|---|---|---|---|
| 7714986 | Two jobs with one number; committed entries lost | An old disk trusted the empty answer of a node that was joining again ([returning-replica.md](returning-replica.md)) | `ReturningReplicaTest` |
| 5789 | A shard waits for a node that has left | Our fix for 7714986 also passed on the membership in a hollow replica's short log | `WalTest` |
| 17313673 | A split's child with two histories | It moved off its founder and back while forming, and was founded again | `FoundingTest` |
| 17363997 | Jobs that count as unfinished for ever | A second split copied jobs that the first had left in the parent | `SecondSplitTest` |
| 7107916 | `duplicate` named an earlier job | A remembered ID that had expired came back with the clock | `RememberedIdTest` |
| 7600174, 7913501 | Needless reruns | A dispatcher was written off after a pause of under 0.8 s ([slow-nodes.md](slow-nodes.md)) | `PatienceTest` |
| 7504551 | An offer after 1.6 s | A child's new leader asked the stopped parent's replicas in turn, 300 ms apart | `SplitHandoverTest` |
| 8053649, 10000325, 10019842 | Offers after 1.0 to 1.1 s | A split waited for a young lease to be recorded. A recall now has that done at once | `LeaseTest` |
| 9067979, 9105175 | A shard stops on full disks | A move made voters of full replicas that were under a second behind, and would never take the rest | `HandoverTest` |
| 7605839 | The same | Files of under 4 KB took room from the ballast and did not give it back | `BallastTest` |
| 15003286, 17038802 | The same | A power cut dropped a new ballast, whose folder was not synced | `BallastTest` |

Reading found one more, since no seed checks limits: two issuers of permits ([wide-queues.md](wide-queues.md)). It found no fault in abridged entries, blobs or trimming.

The first bug had outlived every earlier run. It needs a node to leave a shard and return while a second sleeps, and a third to be rolled back just then.
A compound fault now arranges that. With the bug planted again, 8 of 5,000 seeds got that far, and 2 failed.

The model was wrong, or asked for more than is promised, in these ways:

| Seeds | What it did | Now |
|---|---|---|
| 15, 350, 7504621 and others | Expected prompt offers with 7 or 19 busy queues in 64 KB, where sessions and workers take turns | In such runs only at rest, and once the worker is back. Runs with three queues are checked as before |
| 9142210, 15001692 | Expected a drain that needed a rolled-back node with no byte left | That shard gets its disks back first. The seeds of the last two rows above are not excused by this |
| 7414474, 7720830, 8056714 | Split a shard for its size onto the small disks that it had filled | Only runs with larger disks start with few shards |
| 7825728 | Let a node that it had cut off reach one that joined later, and lead again | It is cut off from those too |
| 10002084 | Audited while a stalled connection still held an enqueue | Stalls end with the faults |

## After the rebuild

The relay, the slot policy, limits, salvage and the store were all rebuilt at once. About one seed in 300 then failed (e0b95316), and 6 in 50,000 at 2bf055e5. These are the ones that were followed up across modules.

| Seeds | Commit | Seen as | Cause | Test |
|---|---|---|---|---|
| 20030354 | 34e62a5d | 4 jobs under a limit of 3 | A count of leases trusted the tallies of cold types, which had just become a cache. Each change was right without the other | `LeaseCountsTest` |
| 21030747, 40330386 | 1444074a, 2bf055e5 | The quota passed by 1 to 2% | The copy of a damaged log. The check had skipped such times ([salvage.md](salvage.md#room-for-the-old-files)) | `BallastTest` |
| 22090281 | 9457a99c | Shards that never commit again | Our fix for the quota: old files kept out the replica that their release needed | `SalvageTest` |
| 32080 | 1c6056d6 | An offer after 1.05 s with no fault | Running jobs pinned all the type records of a 64 KB dispatcher. A queue with an idle worker and no record may now borrow from the jobs' room, up to a 32nd of the memory for all such queues. The seed passes with that switched on only from its cause | `CrowdingTest` |
| 9256197 | 34e62a5d | A needless rerun | A dispatcher that stood still twice was taken for deaf by a node that had not asked it | `FailureDetectorTest` |

`DiskSpaceTest`'s bound had been loosened because it failed on half of all seeds, in the last release too. The bound was right. A segment that was deleted during a measurement counted both as free space and as room that the log could still give up.
Fixing that left 1 failure in 30 seeds, and counting the hot jobs' index rows left none.

No seed has one copy or salvages, and reading that code found four faults that thousands of seeds could not. Each failed a new test first.

| Fault | Test |
|---|---|
| A job whose payload was being replaced was shown as damaged, and left out of a backup. With three copies the client was sent round again | `ReplacedPayloadTest` |
| Salvage missed the last batch of a kept segment if its header was damaged | `SalvageTest` |
| Salvage dropped a replaced job's attempts and due time if it met the payload first | `SalvageTest` |
| A sole voter that met damage while running cut its log short with no copy | `SalvageTest` |

Neither `run_again` nor expiry gives a job a new number, so a backup's sweep needed no change.

The model was wrong in these ways. For the first and the last, the same builds pass with only the check changed.

| Seeds | What it did | Now |
|---|---|---|
| 20030863 and seven more | Took a delivery that went down with a tunnel for a run | It is excused after a notice of loss, and must then never start |
| 9219148 | Took a rolled-back node on an old map for well, and destroyed a second copy | The node must have all its replicas first |
| 40221434, 40341609 | Expected paused jobs to drain while the control group waited for a node with no room to start | They may wait with it |

At 93ef9c54 the planted bugs for lost disks and power cuts were caught: `boot-file-vouches` (seed 79), `farewell-used-twice` (32), `recovery-not-synced` (37) and `lost-majority-carries-on` (44).
At f09d46d6 so were `old-files-deleted-after-loss`, `flipped-bit-drops-batch` and `damage-taken-for-torn-tail`, by their tests. The other patches were only checked to apply.

Storms that always have a chosen fault, larger jobs and more queues reached the stalls on full disks in hundreds of seeds, where ordinary ones took tens of thousands.

## Seeds run

A seed cost 0.12 to 0.3 s of a core at first, and [costs more now](#before-030). Each row is one commit and fresh seeds.

| Commit | Seeds | Failed |
|---|---|---|
| febb4c3 | 1,000,000 to 1,099,999 | 16 |
| f0e74db | 2,000,000 to 2,099,999 | 7 |
| b2360f3 | 36,000 from 7,000,000 up | 1 |
| 70fa5d9 | 30,000,000 to 30,099,999 | 1: a passed-on request that the network repeated after its leader's restart (`RepeatedAfterRestartTest`) |
| 2bf055e5 | 50,000 from 40,000,000 up | 6 |
| 48807363 | 100,000 | 12 |
| 28d546dd | 73,000,000 to 73,099,999 | 13. A file with a second name was cleared or cut: 73030186, 73068613, 73087020, 73093798, 73099145. `CLUSTER_RECOVERS`: 73012853, 73018021, 73055483, 73080006, 73089234. `DRAINS_ON_A_FULL_DISK`: 73065956. `ONE_JOB_A_TICK`: 73036755. `REFUSED_ONLY_AT_QUOTA`: 73080303 |
| 355b9391 | 83,750 from 74,000,000 up | 4, not traced. `NOTHING_EARLY`: 74043639. A checkpoint that missed `wal/47`: 74103000. `DRAINS_ON_A_FULL_DISK`: 74122644, 74181901 |
| 89e891f8 | 13,227, from all ranges in turn | 6, all `MODEL_ALLOWS` with no fault, and none traced. No offer for a second at a dispatcher of 64 or 128 KB: 1610000472, 4710000458, 500610000417, 5000610000078. A lease that ran out was not charged: 710000887, 400710000257. Another script's lease may have been its company |

The run at 89e891f8 was to have 100,000 seeds. At 0.9 s of a core each that is 25 core-hours, and it had 23 minutes on about nine cores. The fix in 0b04fe73 came after it.

The run at 70fa5d9 simulated 465 hours, in 20 minutes on 24 cores. In it 2 seeds gave a split larger disks, 2,913 turned the beacons' worker away, and none excused a shard from draining.

Some 160,000 more ran while the first bugs were fixed, and some 480,000 while the runs were made wider. `once-failed.txt` and [the tests that replaced it](seeds-to-tests.md) name the seeds that failed, but for that one and
about 130 that repeated seed 15's late offer and were not traced one by one.

Earlier, the model had been wrong four more times. It expected prompt offers from a dispatcher with too little memory (32080), and a split on disks that dead letters had filled (604923).
It took a disk's last byte twice running (401084), and audited while a shard still held an enqueue that its client had given up on (607248).

## The twelve of 48807363

Twelve of 100,000 seeds failed, none of them on `NO_SAVED_JOB_LOST`. They had six causes in the product and one in the model. Two older seeds are listed with them.

| Seeds | Seen as | Cause | Test |
|---|---|---|---|
| 50531767 | A needless rerun | A stopping node found its dispatcher idle and said farewell. A shard's new leader, 1 ms short of hearing that, then opened a round and fed it. Finding it idle now also closes it | `InheritedJobsTest` |
| 50524992, 50534566 | The quota passed by 3% and 24% | Set-aside files were deleted without a sync of their folder. A catch-up used their room, and a power cut brought them back | `OldFilesTest` |
| 50494403 | A false report that a majority had lost data | The same for the mark of a log that had been moved aside. It came back, and was read as a lost end of the new log, twice | `WalDamageTest` |
| 50403919, 50432045, 50492706 | No leader for good | A node with a damaged identity and map was taken for a founder, which may join only through its control group's leader. Its peers could elect none without it | `ForgottenClusterTest` |
| 50501366 | A full node's log stuck for all its shards | A follower that was still fetching state reported room, and so made a majority with room. Only the full follower could acknowledge, and was forced to take job after job | `HandoverTest` |
| 50384035, 50423168; 40272017 at 2bf055e5 | Jobs left after a minute | Other jobs had a turn after each crash suspect, so each cost a whole emptying of the only worker: 11 suspects of 2.2 s took 5.5 s each. An emptied worker now runs suspects for 5 s in a row | `LeaseTest` |
| 50444506, 50482530 | A majority had lost data | It had. The model judged a rolled-back node by the latest map of the nodes that were up, which was as old as its own, and destroyed a second copy | |
| 8056714 | A split stuck on small disks | Placement knew only the quota. Heartbeats now carry the room that a node has | `PlannerTest` |

We had put the quota's seeds down to the copy of the log, since set-aside files were on the disk. What gave them away was a `done-1` marker beside shard 1's files.
Reading every other deletion then found three more that a power cut could undo: a ballast piece, a damaged control state, and the marker that makes a start drop a diverged replica's log. The last would have dropped the new replica's log too.

That was not enough for the suspects. In storms that only kill clients, 1 seed of 60 still had 38 slow jobs left after a minute, as a worker of many slots ran one at a time.
Grouping suspects from the start would cost every real culprit a third crash in company. So they run singly until 5 s of them have completed, then in groups of twice as many as have completed, and singly again once a group is lost.
A shard that loses the dispatcher takes a suspect to have run alone, and would charge the whole group. A lease in a group is therefore recorded with one loss fewer (`WorkerCrashTest`).

Seed 40180151 at 2bf055e5 had 20 shards and 7 queues on a dispatcher of 64 KB, which started about four jobs a second. Its records had made the bound on credit negative, so every session seemed both low on credit and hoarding it.
Each spoke at every tick, and lost its round and its place in the lists of types every two seconds. A dispatcher of the least size meets that at about 2,700 shards (`CrowdingTest`). Mending that alone did not make the seed pass at its commit, so we forced its sizes on other seeds, and 16 of 24 failed, even in calm weather.
A dispatcher that has forgotten types walks each shard's list for each pool, and paid for all those walks at once. They filled the memory, and left no room for the types that would have ended them.
Each pool now has one walk, and further ones share a 32nd of the memory. The first nine of those seeds, of which six had failed, then passed.

### Checks that were tightened

A review of the checks that the rebuild had loosened found five that could hide a fault.

| Check | It allowed | Now |
|---|---|---|
| `ATTEMPTS_EXACT` | Whatever the dispatcher called a shared loss | A spared lease must have had company on its connection, and those of one poll that expire must all be spared |
| `DRAINS_ON_A_FULL_DISK` | A node that was down for any reason | Its last start must have failed on a full disk |
| `NO_NEEDLESS_RERUN` | A limited job's rerun, if its dispatcher was ever lost | The loss must be within 1.5 s, as for other jobs |
| `NOTHING_EARLY` and others | 500 ms after a wrong clock, on top of any jumps | 250 ms, and not on top |
| `EXPIRES_ON_TIME` | A late start after a release or a shared loss | Every first attempt is judged |

At 825edbe4 the first of these caught `lone-loss-spared` at seed 0, and `shared-loss-charged` at seed 33.

### Altered storms

A fault that one seed in 50,000 meets is met in hundreds if the draw is bent towards it. [simulator-altered-storms.patch](simulator-altered-storms.patch), on 825edbe4, does that: run with `-Dhunt=NAME`.

| Name | What it forces | Seeds and failures |
|---|---|---|
| `crowd` | The sizes of seed 40180151 | 16 of 24 before the bound on walks; 0 of 9 after |
| `kill` | Only kills of clients, at the highest load | 1 of 60 before suspects ran in groups; 0 of 100 after |
| `full` | Small disks and large jobs, with damaged indexes, wipes and partitions | 1 of 1,700, which [the ballast's loan](salvage.md#making-room-without-giving-up-a-copy) mended; 0 of 100 after |
| `loss` | Only losses of data, restarts and power cuts | 0 of 800 |

## What the 100,000 seeds at 28d546dd found

| Seeds | Cause | Fix |
|---|---|---|
| 73030186 and four more | An emptied kept segment went back to the log, though a damaged start had also linked it among the set-aside files. Writing it again destroyed what salvage would read. The reuse was new, and had no test | bf04a3a3 |
| The five of `CLUSTER_RECOVERS` | A shard's size was estimated from one holder's whole disk, so it seemed no smaller after a split, and was halved down to one hash | 42076d08 |
| 73065956 | A queue's home shard and its stand-in outbid each other for the right to issue permits, some 460 times | 3259b73d |
| 73080303 | A node refused a job for the room of set-aside files that it was just deleting | a77f1c77 |

## Before 0.3.0

Earlier sweeps had mostly used low seeds, which lack the newer features. About 20,000 fresh ones from all ranges, on several commits, found these.

| Seeds | Seen as | Cause |
|---|---|---|
| 300000000078 | A finished job not found | [A clock that was ahead at a start](bugs/fast-clock-drops-finished-jobs.md). Fixed |
| 310000000183 and two more | An exception in a leader | [A job had two turns](bugs/rescan-leaves-stale-turn.md). Fixed |
| 5100000000442 | An old payload started | [It had waited for credit](bugs/replaced-payload-awaits-credit.md). Fixed |
| 80000243 | A first offer was attempt 2 | The model: one SQS receive can lose a job and then get it again |
| 5100000001004 | A spared job shown as delayed | The model: a paused shard had recorded its lease late |
| 1100000663 | A payload that nobody sent | The audit took a script's late dead letter for its own |
| 310000002594, 4200000392 | No offer for over a second, with no fault | A job with 9,000 bytes of headers weighs 18 KB, and waited for that much room in a dispatcher of 64 KB. Left |
| 310000003617, 330000000874, 5100000000253 | The same | A crowded dispatcher of 64 or 128 KB did not pull the type. Not traced further |
| 320000001018 | The same | A cancelled job kept its slot after its worker had reported, on a nearly full disk. That is probably [the price of freeing its payload](job-lifecycle.md#what-went-wrong). Left |

One more, 330000001322, failed `MODEL_ALLOWS` with no fault, and was not looked at.
Neither the check nor the workload was changed for the last three rows, so sweeps go on reporting such seeds. The product's least dispatch memory is 4 MiB.

We looked for a cheap way to make seeds and scripts several times faster, and found none. In a profile no method of ours has over 2%, the collector has 1 to 5%, and the model under 5%. The rest is the nodes' own ticks, flushes and disk tasks.
Compiling takes some 200 s of a core in each process, so one process now sweeps several ranges.

## Still open

- A shard [waits for a full replica that lacks jobs](bugs/full-majority-lacks-jobs.md).
- Slow suspects still [clear slowly on a lone worker](bugs/slow-suspects-clear-slowly.md). Seed 50423168 failed again at b39ae40c. With only the groups added it passes, but its last slow job starts 51 s into the 60 allowed, and no group there had more than six jobs.
- No seed has one copy, a salvage, a check on rates, or so many failures that a shard forgets endings. Tests of single modules and chaos runs cover those.
- A truncation or a hole is durable at once, and a move between folders syncs the one that it leaves. A real file system may lose the first two, which only brings finished jobs' bytes back.

## Settled since

| Seed or lead | Entry |
|---|---|
| 74043639, 74103000, 74122644 | Fixed: [resent-expiry](bugs/resent-expiry.md), [removed-replica-frees-log](bugs/removed-replica-frees-log.md), [compaction-claim-stops-log](bugs/compaction-claim-stops-log.md) |
| 74181901 | [The model's fault](bugs/full-majority-lacks-jobs.md) |
| 73036755 | [The check's fault](bugs/ticks-wait-for-room.md) |
| 20076 of the `full` storms | [Fixed](bugs/full-node-cannot-start-anew.md) |
| 9135089 | [Fixed](bugs/refused-before-the-log-shrinks.md) |
| A full follower that its shard needed took the jobs in flight, which stalled one of 600 altered storms | [Fixed](bugs/full-majority-lacks-jobs.md#the-jobs-in-flight-k46-fixed) |
