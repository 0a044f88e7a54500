# A backup is the records as they were at one cut

**The problem.** A backup read each record as it stood when the reading got there. Over three releases it had grown rules to mend the result: a second pass over order keys, further readings for redriven jobs and ticks, kept steps, and a choice among late follow-ups. An independent, model-run test found [seven more ways](bugs/backup-is-not-of-one-moment.md) in which those rules met and went wrong.

[The internals](../docs/internals/backup.md) describe what was built. The options that were not built were judged by reading, and have no numbers.

## The cut

| Option | Verdict |
|---|---|
| A mark in each shard, with no waiting | A handler could save a child on a shard that has marked, and complete on one that has not. The parent's remembered ID would then hide the lost child |
| Hold back each kind of reply and message after the mark | The first design. Every way out of a shard must be found, now and later: replies, the relay, words to batches, quotas |
| **Send no later entry to the followers** | Chosen. All of those ways already wait for a commit, so it is one condition in `Proposals.flush` |
| Have the control leader make the cut | It would keep a far program's round trip out of the pause. But it needs messages between nodes, and its own failover. `Cuts` does not care who calls it, so a standby can do that |

The answer to a mark waits for no commit. The answer to the resumption does, which proves the same thing afterwards and keeps a disk's sync out of the pause. A split need not void a cut, as its handover is an entry like any other.

## The hold

| Option | Verdict |
|---|---|
| Pin one replica's files and index | No failover or split would leave the pin, so a long backup might never end |
| Copy a record at its first change | A completion would have to read its payload first |
| **Keep the earlier status in the new one** | Chosen. Checkpoints, catch-ups and splits carry it without knowing of it |
| One hold for a shard | The first design. A backup would wait 45 s behind a killed one, and two could each hold some shards. A list in the status cost little more |
| Drop the hold when the disk is full | Chosen, once it keeps a quarter of the shard. It was left out at first, as a full cluster most needs its backup to end. But a drained cluster would then refuse jobs for as long as a slow backup ran |

## What a cut costs

Three nodes with three shards, the load and the measuring program shared four cores of a machine that was overloaded by other work. 2,000 jobs of 500 bytes a second were enqueued and completed. Spells of five seconds alternated, with no cuts and with one cut after another, 100 ms apart.

| Spell | Cuts | Void | A cut's three rounds: median, longest | Enqueues: median, 99%, longest |
|---|---|---|---|---|
| 1 | 0 | | | 20, 55, 81 ms |
| 2 | 16 | 0 | 147, 477 ms | 31, 137, 179 ms |
| 3 | 0 | | | 20, 80, 106 ms |
| 4 | 25 | 0 | 56, 123 ms | 17, 55, 73 ms |
| 5 | 0 | | | 17, 54, 83 ms |
| 6 | 29 | 0 | 51, 120 ms | 16, 48, 66 ms |

None of 70 cuts was void, and only the first spell of them showed in the enqueues. Two of the three rounds wait for a commit, so the pause is shorter than those times. It was not timed apart. Nor was a cut tried at the full rate, among many shards, or with a standby's bound of 50 ms. What a hold costs a drain, which then writes a status for each job, was not measured either.

## What the simulator finds

Its backups passed 12 of 12 seeds on release 0.5.0. With trees that fan out across shards, remembered IDs and redrives (`FanOuts`), that release fails all 12: ten with two follow-ups for one step, and two with a lost one. With the cut, 24 of 24 pass.

## Wrong guesses

- A renewal was at first kept only in the leader's memory, and a new leader gave each hold its whole time again. A test with two changes of leader then freed its room after 55 s and not 45. The end is now logged.
- Those changes of leader were themselves the hold's doing. A purge of 2,000 cold jobs had become 2,000 statuses, more than that test's 200 KB of memory. Bulk steps now wait for checkpoints during a backup, as expiry does.
- Each step of the reading was to free what the last had read. A caller that repeats a step of several requests would then fail, so the renewal says how far it has got.
- The cut took its shards from the program's map. Just after a founding that had none, which two tests showed. It now covers every hash whatever the map says.

## What is left

A job whose later payload was replaced during a backup keeps the old one until it next changes. Shards keep the old mending for release 0.5.0's program at format 7, which the next release can delete.
