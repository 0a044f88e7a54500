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

One could lose saved jobs, two gave a wrong answer, and most left a node or a shard waiting for ever.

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

| Bug | First seed | Check |
|---|---|---|
| Reply before `fsync` | 0 | `ATTEMPTS_EXACT` |
| Reply before a majority | 1 | `NO_SAVED_JOB_LOST` |
| `duplicate` from a deposed leader | 686 | `DEDUP_LINEARIZABLE` |
| A vote from an old disk | 0 | `ATTEMPTS_EXACT` |
| An acknowledgement from an old disk | 18 | `RESEND_MAKES_ONE_JOB` |
| An outcome forgotten in a relay failover | 6 | `NO_NEEDLESS_RERUN` |
| A live job dropped by compaction | 17 | `EVERY_JOB_FINISHES` |
| A spill file's folder not synced | 0 | `CLUSTER_RECOVERS` |
| A resend not recognised | 1 | `RESEND_MAKES_ONE_JOB` |
| A long lease not kept | 8 | `LONG_LEASE_SURVIVES` |
| Damage served | 75 | `PAYLOAD_INTACT` |
| A sweep that misses a split | 3 | `DEAD_LETTERS_EXACT` |

The 200 seeds of the tests would miss the third. It shows in about one seed in 400, since the job must finish elsewhere while the
deposed leader still holds the repeat.

## Fuzzing

One run of Jazzer found nothing: 4.6 million inputs for frames, 3.2 million for messages and records, 329,000 for requests to a running
node, and 88,000 for damaged files, in ten minutes all told. It cannot forge a CRC32C, so it tests that damage is caught, and reaches the
decoders behind the checksums only through the second target.

## Seeds run

About 28,000 seeds ran while the simulator itself was changing. Then seeds 100,000 to 135,999 ran, 4,000 at a time, each batch on the
latest commit: 36,000 seeds and 156 simulated hours, with 7 failures, all named above. The aim of 100,000 on one late commit was missed.
A seed costs about 0.25 s of a core, so that run needs 7 core-hours.
Another 1,500 seeds passed with the last fix.

After 0.1.0 the simulator gained a starvation weather, disks that stay full, and clients cut off from one node. Over 100,000 seeds ran while the bugs above were fixed.
The model was wrong four more times. It expected prompt offers from a dispatcher with less memory than promise 5 asks for (32080), and a split on disks that dead letters had filled (604923).
It took a disk's last byte twice running (401084), and audited while a shard still held an enqueue that its client had given up on (607248).

| Commit | Seeds | Failed |
|---|---|---|
| febb4c3 | 1,000,000 to 1,099,999 | 16, of which 9 pass with later fixes applied to that commit |
| f0e74db | 2,000,000 to 2,099,999 | 7 |

Neither run lost a job. At 59ff889 all 13 planted bugs were caught, each within the first 80 seeds.

## Five seeds of the last run

| Seeds at f0e74db | Seen as | Cause | Fix |
|---|---|---|---|
| 2001168, 2052580 | Jobs of a wide queue wait for a minute | An order to move reached the only worker after the map that drained the node it named. Only a change of the ranking cancels a move, and that had passed | A worker follows a move only to a node that hears calls for workers |
| 2092604 | The quota is passed by 1% | Five catch-ups grew a new node's index past its room within the 250 ms between two measurements | A write counts the index as at least 64 bytes a job |
| 2095165 | The quota is passed by 2.5% | A removed replica left the accounts at once, and its files 110 ms later | It counts until it is erased |
| 2054521 | An offer is 2.5 s late | A job had just gone to a draining dispatcher when its shard changed leader. Only the dispatcher last fed was recalled, and the new leader had never fed that one | Choosing a dispatcher recalls from every one that has jobs and is not among the first two |

We had suspected idle workers that stay put, and the cut of the index's reserve. The first played no part, and the check on writes had never used the second.

With all four fixes the five seeds passed at f0e74db, which showed nothing: each left its old path seconds before the trouble.
So we switched on one fix at a time, at a simulated moment just before its cause. Each seed then passed, and still failed with none switched on.
Seeds 3,000,000 to 3,004,499 then passed at 7456587, too few to show faults as rare as these.

## Still open

These seeds are not among the tests.

| Seeds | Commit | Seen as | Cause |
|---|---|---|---|
| 1019576, 1020080, 1052974, 1076466, 1090302; 2027478, 2096549 | febb4c3; f0e74db | A full disk does not drain | Where we looked, a log of eight files had shrunk to its four, on some nodes with no byte left |
| 1021400, 1098537 | febb4c3 | Jobs wait for ever | In the first, twelve shards' sessions fill a 64 KB dispatcher, which turns workers away |
| 3004617 | fc8a93a | An offer is 1.8 s late with no fault; the one failure in 24,000 fresh seeds | Nine shards and three queues fill a 64 KB dispatcher, though they meet the 2 KB a pair that the check allows for |

An outside review of the simulator's allowances found two that are looser than their promises. The last-byte fault also skips disks that still hold
their ballast (81 of 182 seeds, of which one does not drain without the skip). And a stuck split gets larger disks without a check that dead letters fill them.
