# A backup with large results could not be restored, or killed its node

**Found by** an independent, model-run test of backups.

**How it showed.** With 3,000 results of 20 KB, `backup` exited 0 and `restore` called the file damaged. With 4,000 of 60 KB, one `GET /v1/backup` exhausted the heap of a 512 MB node.

**Cause.** A part was bounded by its jobs' weight, which leaves out results, and so reached 256 MiB. The reader took any part over 48 MiB for damage.

**Fix.** Results and errors count toward that bound. The reader takes the large parts of existing files if they fit in an eighth of its heap, and else says how much it needs.

**Tests.** `BackupTest.largeResultsAreBackedUpInSmallParts` and `LargePartTest`.

This entry also covers the find `http-backup-with-results-exhausts-node`.
