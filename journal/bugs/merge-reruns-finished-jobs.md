# Finishing a restore that was cut short ran finished jobs again

**Found by** reading the manual, which admitted it.

**Cause.** An upload is restored as it is read, and workers may start at once. The merge that finishes it began again at the first job.

**Fix.** The restore records how far it has got, as a digest of the bytes so far, when it fails and every five seconds. A merge of the same bytes skips that much. The record is the labels of a policy, so it needs no new format, and an operator can see and delete it.

**Not done.** Marks in the shards would be exact, but would have to outlive their five minutes, and need an identity that older backups lack.

**Cost.** Jobs of the part in flight can still run twice. Another backup that begins with the same part is noticed only at the recorded place, and over HTTP must then be sent again.

**Test.** `BackupTest.aMergeFinishesARestoreThatWasCutShort`.
