# An import only adds

## The problem

A restore, a merge and a salvage give jobs new keys. `Kin` and `Merger` then inferred which records were stages of one job, from IDs, times, payload hashes and a stored `Lineage`, and removed, replaced or advanced jobs by that inference, while workers changed the same shard.

Each fix added a rule, and a tester found the next case. At 18d105af, 35 pages in [bugs](bugs/README.md) began with `merge-`, and these were still open, five of them losses:

| Bug | The guess |
|---|---|
| [merge-drops-job-booked-for-tick](bugs/merge-drops-job-booked-for-tick.md), [merge-drops-repeated-tick](bugs/merge-drops-repeated-tick.md) | Whether a job with a tick's ID is that tick |
| [second-merge-reruns-replaced-payload](bugs/second-merge-reruns-replaced-payload.md), [restore-drops-job-beside-salvaged-letter](bugs/restore-drops-job-beside-salvaged-letter.md) | Which of two payloads replaced the other |
| [restore-drops-letter-beside-salvaged-id](bugs/restore-drops-letter-beside-salvaged-id.md), [found-disk-deletes-job-by-expired-id](bugs/found-disk-deletes-job-by-expired-id.md), [salvage-deletes-displaced-letter](bugs/salvage-deletes-displaced-letter.md) | Whether a completion is this job's |
| [resumed-restore-reruns-jobs](bugs/resumed-restore-reruns-jobs.md), [merge-leaves-gap-in-order-key](bugs/merge-leaves-gap-in-order-key.md) | Whether a missing job has run, or never arrived |

Two forked histories of one job can leave the same bytes as two stages of it, so no further rule could end this.

## The choice

- **A job is left out only beside its twin:** the same queue, ID, first enqueue time and content. Nothing is removed, but for a damaged record that a whole copy mends.
- **A restore loads a closed cluster.** Nothing can finish there, so a missing job has not arrived, and to resume is to send the file again. The progress policy, the shards' notes of parts and of purges, and the sets of joined lines all go.
- **A merge makes salvaged letters,** and changes no setting. The operator decides what runs. It is then safe in the backup's own cluster, so a purge is undone without a spare one.

The mark of a closed cluster is a policy, because the edit of a policy is confirmed only once every shard has logged it. Each request names its backup, so a late copy from an abandoned restore is refused.

## Options

None of the losers was built.

| Option | Why not |
|---|---|
| Store a lineage that records forks | Older data has none, and it does nothing for a resumed restore |
| Copy shards with their keys | It needs a backup of one moment and a new file format, and the old formats must restore anyway |
| Let workers run during a restore, and only refuse producers | A finished job would again look like one that never arrived |
| Make a backup's ordinary dead letters salvaged too | The one command that runs a merge would then run jobs that had failed for good. They stay ordinary, so a merge is refused where they would age out early |
| Merge no remembered IDs or records | A service that moves its producers first would lose its results. They come where the cluster's own policy keeps them as long |
| Have `--abandon` empty the cluster | That is a removal, of jobs that may have no other whole copy. Founding a new cluster does the same |

## Wrong guesses

- The search for a twin first skipped records from before the job's first enqueue. In 2 of 60 seeds of `MergeTest`, a cluster whose clock was 20 s behind had redriven the job, and the merge doubled it. A merge now reads all of an ID's records if none of the job's own time is its twin.
- By reading, deleting a salvaged letter hid every record that had ended before the letter was made, and so the result of its own job. It now goes by its job's enqueue time.
- The command that a merge prints first lacked `--all`, and so was refused. The manual's drill on real nodes showed that, and `RestoreCommandTest` now runs what is printed.
- The model's new check of a merge failed at seed 259 of the first 1,500, wrongly. One of the cluster's own letters aged out during the merge, and left a hold under a new key. The check now allows just that hold. It first demanded that the letter be gone, but at seed 2332 one export showed the letter and then its hold.
- A key whose jobs move seven times has no hole in `BackedUpLinesTest`, but `backup` names it all the same. A job left it in the last round, so nothing has shown that.

## What an independent, model-run test then found

| Bug | Cause | Fix |
|---|---|---|
| Three uploads of one backup at once left the cluster open with 1,376 of 2,000 jobs, and no way to resume | A run looks for jobs again once it has closed the cluster, and reopens it if a producer got in. It took another run's jobs for a producer's | The closure has two stages. Jobs are loaded only under the second, and that look can reopen only the first. A run that was cut short in the first now also looks again |
| A repeat of a restore that had finished unseen advised a merge. If workers had drained the cluster, it ran 50 of 50 jobs again | Nothing recorded that a restore had finished | The map names the last backup that was loaded whole, and a repeat is refused |
| `work --until-idle` exited 0 beside 8,192 jobs | A closed cluster looked idle | It counts as an outage |
| By reading: after an abandoned restore of 0.3.0's backup, a bulk redrive ran letters that may have been replaced | Their mark came after the jobs | It comes before them |

The repeat could have been answered with success, but that is false once the jobs have been purged. The name could have stayed in the closing policy, but would then show in every list of policies.

Still so: a merge does not mark the letters of 0.3.0's backups, as the mark is one time for the whole cluster. Bytes behind a backup's end are ignored, as a tape may add some, so of two joined backups only the first is read.

## What users lose

Producers and workers wait during a restore, which must fit the disk. Merged jobs do not run unasked, and a job that finished in either cluster can come back as a letter. A job that completed during a backup runs again.

## Tests

`RestoreTest` and `MergeTest` in the log, `RestoreAndMergeTest` on real nodes, and the model's `restore` and `merge` steps. Every restore there is cut short and sent again. A merge there now gets the whole backup, where the rig used to leave out what the model could not explain, which closes [scripts-merge-letter-that-aged-out](bugs/scripts-merge-letter-that-aged-out.md).

On three real nodes, a restore of 200,000 jobs in 500 keys was killed at 40,952, along with a node, and resumed while another node was killed. It ended with 200,000 jobs, and the 84,412 that were then run came in order.
Backups that releases 0.2.0, 0.3.0 and 0.4.0 wrote each gave back all 193 jobs, 7 dead letters and 100 remembered IDs.
