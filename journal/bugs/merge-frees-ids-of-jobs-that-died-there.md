# A merge freed the ID of a job that had died in a queue which the other cluster deleted

**Found by** an independent, model-run test of the backup fixes. Ten FIFO messages were restored while they waited. In the old cluster they died, and their queue was deleted. After a second backup was merged, ten repeats of their IDs were all delivered.

**Cause.** [The last fix](merge-frees-letters-ids-by-others-deletion.md) kept the mark of a deleted queue only from a twin that was dead already. It still came with the whole state: to a twin that waited, to a job that had been redriven there, and in place of a damaged record.

**Fix.** `Merger.asStageOf` takes the mark off as soon as the letter is known to be of a job here, unless that job has the mark too. A letter that is new to the cluster [keeps it](merge-holds-deleted-queues-letter-ids.md).

**Cost.** None.

**Tests.** Three in `MergedDeletionTest` failed before, one for each of those ways.
