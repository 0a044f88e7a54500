# A backup left a hole in a group whose messages repeat a body

**Found by** a model's reading of `Departures`, and then shown on a real node through SQS.

**How it showed.** A group held `lock` and `open`. During a backup `lock` was deleted, and `close` and `lock` were sent. The restored cluster gave `open` and then `lock`.

**Cause.** A backup knows [a moved message](backup-misses-message-moved-back.md) by its group, type and body, so the second `lock` passed for the first. It was copied without the later messages ahead of it.
The confusion only adds messages, so none from before the backup was lost.

**Elsewhere.** A true successor did the same: a job that was redriven to behind a later one came back without that one. So a sharper test of identity would not have been enough.

**Fix.** If a successor stands behind a job that was passed over, `Export` reads the later jobs once more, and takes all of that key's. The real node now gives `open`, `close` and `lock`.

**Rejected on paper.** Taking the later jobs of every key that a job has left. Under steady load each backup would then use up [its eight rounds](backup-leaves-gap-in-order-key.md), of which the last is unchecked.

**Cost.** A second reading in such a round. A busy group that keeps repeating its bodies can still use up the rounds.

**Tests.** In `BackupTest`: `aGroupHasNoHoleThoughALaterMessageRepeatsAFinishedOnesBody` and `norThoughOneIsRedrivenToBehindALaterOne`. Both failed without the fix.
