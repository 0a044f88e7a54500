# A merge beside workers left a hole in an order key's line

**Found by** following a lead of an independent, model-run test: a restore that is finished with `--merge` while workers run.

**How it showed.** Edits 1 and 2 of a key completed after a backup had copied them, so it had their records too. In the merge, a worker ran edit 1 before the records came. The second record then removed edit 2, and the key ran 1, 3.

**Cause.** A plain restore lets no record end an ordered job. A merge let any do so if no job was ahead, and a finished restore counts as a merge.

**Fix.** `RestoredLines` remembers which ordered jobs the backup has as unfinished, and sends their ends as a plain restore would.

**Cost.** Such jobs run again even if no worker had begun. Past 8,192 ordered jobs, their hashes go to a temporary file.

**Test.** `BackupTest.aMergeBesideWorkersLeavesNoHoleForJobsThatFinishedAfterTheyWereCopied`.
