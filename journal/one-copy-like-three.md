# An only copy is salvaged like three

## The problem

When an only copy lost its index, the node accepted the loss by itself and let its jobs carry on. To do so it had to rebuild from the records alone which were finished, dead or replaced. Only the index says that, so the rules were guesses, and each round of tests found another case:
[a middle payload ran](bugs/salvage-runs-replaced-edit.md), [a letter's first payload ran](bugs/salvage-runs-letters-first-payload.md), [the newest edit lost](bugs/salvage-drops-edit-that-goes-back.md), [older results showed](bugs/salvage-of-cut-index-shows-older-results.md).
In model script 88046000877 both nodes salvaged a shard that had just moved. The replaced payload was dispatched, and the confirmed one was dead.

## Options

| Option | Verdict |
|---|---|
| One more rule for each case | Two releases did that. A finished job's record is byte for byte a waiting job's, so no set of rules can be right |
| Record each finish and edit outside the index too | A write for every job, to spare one command after a rare fault. Three copies are that second record |
| Carry on when the index reads whole, and stop otherwise | An index that has gone back reads without an error, which caused two of the bugs |
| **Stop, and bring every job back as a salvaged letter** | Chosen. It is the path that three copies take, so one path is left |

## What changed

- The shard waits for `accept-risk`. The log, `status` and `tidewater dev` say so, and the command says what may be lost.
- Deleted: the search for ended edits, the writing of each edit's `ownerMillis`, the salvage of finished jobs' records with the files that counted them, and the salvage of rates' fences.
- Deleted too: the gate that held requests, splits and moves until an only copy's salvage had ended. It would now be harmful, as a salvage that is out of room goes on only when letters are redriven or deleted.
- Kept: a status that names a job's newest payload still makes one letter of that payload. That is read, and not guessed.

## The bulk redrive

Letters alone would only have moved the guess, since a redrive took the first letter of each ID, which is the oldest payload. It now skips a salvaged letter in three cases, unless a key names it:

| Case | Otherwise |
|---|---|
| The ID has several salvaged letters | The oldest payload runs |
| A later job has had the ID | After one of two letters was redriven by key, the next bulk redrive runs the other |
| `remember_ms` holds the ID for a completed job | With no index, every remembered job is also a letter, and all of them run again |

The last two were not in the first design, and came from working through the runbook. So did a fault in the search by ID: past its memory budget, an ordinary letter could stand for salvaged ones and hide them.

A replaced edit whose job and successor are both known to have ended is still a lone letter, which a bulk redrive runs. Its error says that it may have been replaced.

## Ticks

The ticks of the outage become letters. An old log with none of the shard's entries used to say nothing of when the outage began, and its ticks were skipped. The last job of any shard now dates it.
Going back to the schedule's creation would cover a log with no job at all, but could make millions of letters of ticks that had run.

## Finishing after a change of leader

After an accepted loss the shard removes the jobs that old files show as finished. Only the survivor knew where the old history ended, so it refused to hand over, and [a crash abandoned the task](bugs/handover-abandons-lost-finishes.md).
It now logs that point in the range's `Resumption` before it asks anyone, and clears it before it serves. A `Note` was the other place, but a catch-up merges notes, and so could leave a replica with a task that had ended.

By reading, one moment stays open: the survivor crashes after its first commit and before that entry reaches a peer, and a replica that was filled in between is elected. The finished jobs then run again, as when the node with the old files is silent.

## What users lose

Unattended recovery of a single node, with its jobs' attempts, its kept results and its rates' last starts.

## Tests

`DamagedIndexTest`, `OlderIndexTest`, `SalvagedPayloadTest`, `SalvagedRedriveTest`, `LostFinishesTest`, and the model's `salvage` step with the script `salvage-after-move.txt`.
