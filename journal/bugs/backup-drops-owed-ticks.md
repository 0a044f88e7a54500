# A backup of a cluster at its quota drops the ticks that it owes

**Found by** an independent, model-run test on real processes. **Open**, with no test yet.

**How it shows.** After a restore, the ticks between reaching the quota and the backup never got jobs: 14 of 20. This may be K28.

**Cause**, from reading. A backup has each schedule, but not how far the shards have got with it, and a restore starts it from now.
