# After a restore, a key's next job can get a lower sequence

**Found by** model script 84300068603 at 315969578. It fails at 2f13388d4 too.

**How it shows.** A key's job finished just after a power cut, with the sequence 1800000001297001. The cluster was backed up and restored within 240 ms, and the key's next job got 1800000000859000. A handler that rejects lower sequences would drop its write.

**Cause.** A sequence is the time in microseconds, or one more than the shard's last. A new leader starts from a logged bound, which is up to a second ahead of the clock.
A backup has its jobs' sequences, but not that bound, so a key whose jobs had all finished starts again from the new cluster's clock.
It takes a restore within a second of the last change of leader or, by reading, onto machines whose clocks are still behind the backup's time.

An independent, model-run test then showed it on real processes, with a clock that was two minutes behind.

**Fix.** A backup has the highest of its shards' bounds. A restore or a merge sends that to every shard before any job, and each logs it as its own. A restore also moves the cluster's time up to the backup's, and sends the last starts of slow rates, which were forgotten in the same way.

**Tests.** `ScriptsTest.aKeysSequenceRisesThroughAPowerCutAndARestore`, and `RestoreAndMergeTest.aSlowRateKeepsItsIntervalThroughARestore`.

**Cost.** Such a backup is restored only into a cluster at format 8. Backups of earlier releases have no bound.
