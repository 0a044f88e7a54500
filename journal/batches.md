# Batches and chains

## The problem

Users fanned in with a counter in their own database. Jobs run at least once, so such a counter counts some parts twice, and a step that enqueues the next one may do so twice or not at all.
[The internals page](../docs/internals/batches.md) has the design. Jobs in no batch had to cost nothing more.

## Choices

All alternatives but the third were turned down from reading.

| Question | Chosen | Turned down |
|---|---|---|
| How does a shard know a part? | Twenty fixed bits of its ID's hash | A flag in each record or row. Every job would carry it, and a cold job would be read for it |
| Where are a batch's bits? | In the final job's status, in blocks of 65,536 parts | A table of its own on disk, which splits, catch-ups and the quota would each have to learn |
| Where is a completion owed? | In one note for each entry, while the part is hot and the table has room | Only in the part's status. See below |
| A death and a redrive race | The sender says what holds now, with its time | A version for each part, which takes more than its two bits |
| A backup reads shards in turn | Each shard keeps its debts meanwhile | Reading final jobs last. Parts and final jobs share shards, and a tree needs one pass for each level |
| What are follow-ups' IDs? | Made from the lease, on the parent's shard | IDs of the user's choice. They fall on other shards, so one entry could not make them |
| Who answers a repeated completion? | A bit among the recent outcomes, for two minutes | Looking for the follow-ups, which may have finished |

## The rate

Three nodes and the load shared four cores of a busy machine, with their data in memory. Each run enqueued and completed 200,000 jobs of 200 bytes, and runs of plain jobs and of parts alternated.

| Completions are owed | Plain jobs a second | Parts a second | Share |
|---|---|---|---|
| In statuses | 115,000 to 128,000 | 66,000 to 81,000 | About 60% |
| In notes | 115,000 to 142,000 | 98,000 to 128,000 | 85% to 100% in four pairs, after one to warm up |

A status cost each part a decoded row on three replicas, a read of its record and a second entry to remove it. Parts that were spilled, or that end during a backup, still pay that.
The final job began 16 to 47 ms after the last part.

One batch of ten million parts of 20 bytes ran at 133,000 a second, and left 149 MB of live heap on each node. A million open batches took 234 to 242 MB, and three million 196 to 245 MB.

## What the checks found

The simulator found that a look-up by handle answered "gone" while a redrive was moving the final job. It catches five of the six bugs that were planted for this work, each within eight seeds.
The sixth is a shard that confirms ends after a split has taken their batch. Fifty seeds missed it, and `BatchTest` has it.

On real nodes, a merge of a backup that was taken under load left batches waiting for their timeout: the root of a tree stood at 365 of 400 parts, with 37 other jobs unfinished. A merge dropped all debts, so as to change nothing in its cluster.
It now sends the completions, last. That can advance a batch that the cluster already has, but only by a part that did complete.
To fold them into the final jobs' bitmaps would have kept the rule whole, but needs Roaring in the client. To merge them as letters needs their payloads, and runs them again.

## Chains in a backup

An export read on to every follow-up, as it does for a redriven job. So it could hold a step and what that made. From reading, it had two more faults: a step with an order key that completed after the reading was taken out with its follow-ups unread, and steady chains could keep the export from ending.

| Option, all but the last from reading | Against it |
|---|---|
| The restore removes a step when it meets a marker | It breaks an order key's line, and an import only adds |
| The reader remembers every key that it copied | A temporary file of gigabytes, and a look-up for each job |
| Keep each completed step, and export it as waiting | It loses a replaced payload, and a step would run again ahead of finished jobs of its key |
| Keep a marker for every step, and follow them all | The disk grows with the chains' rate, and an endless chain is never caught |
| Keep the steps from before the hold as markers, and their follow-ups whole | Chosen. Disk and time are bounded by what was there when the backup began |

`BackupOfChainsTest` shows both on the code before: ends that came twice, and with order keys 64 of 384 that never came. Its first form was too small to span two pages, and took a step that waited out its recorded lease for a lost one.

The simulator reads such backups amid its faults (`ChainBackups`): 45 seeds judged 132, and none failed. At first it missed a planted bug in all of 12 seeds, as it read too soon after the hold. With a pause there, 7 of 12 catch it.
It restores none of those. `SalvagedBatchTest` has the salvage.

Runs with `--backups` do restore. They call the real `Export`, which needed only an interface for its blocking calls, and use the load and the audit of two regions. Their first 60 seeds found [a false alarm](bugs/sound-backup-said-it-stood-still.md).
Four bugs were planted, and at first eight seeds caught only one. Each miss was a weakness of the run:

| Weakness | Change |
|---|---|
| One call read all shards within 20 ms | Pages of 5 to 60 jobs, with pauses |
| The old cluster ran on for 3 s, and finished the chains that the backup lacked | It is stopped as the backup ends |
| Few batches were under way | Forty begin just before the backup |
| No part seemed to complete while it was hot, as all were delayed | Some wait under a pause instead |

Eight seeds now catch the four 8, 7, 1 and 1 times. With no planted bug, 179 fresh seeds passed at 49e982178.

A follow-up that is made, dies and is redriven within one backup is taken whatever its step, so it can still be there beside that step.

A repeated completion was answered from one bit, with IDs worked out from the repeat's own follow-ups. A count would have made the IDs right but not the handles, so each lease now has 32 bits of digest. They have a table of their own, as among the recent outcomes they would take sixteen times the room and push those out.

A salvage now replays the old tables, and asks each row for its records. A backup does not: `EndsOwed` may be confirmed between the reading of a final job and that of its part's shard, so the hold must still wait for them.

## What is left

The model judges batches and chains from the simulator's histories, and its own scripts have none. Neither knows `max_delay_ms`.
In `tidewater chaos workflows` the job that builds the tree takes minutes, as it starts again whenever its worker is killed. Why it is so often cut short has not been traced. One node's death delayed no open or close by 200 ms.
