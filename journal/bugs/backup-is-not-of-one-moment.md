# A backup was not of one moment

**Found by** an independent, model-run test of the operator's tools, on real processes.

**How it showed.** In seven ways, each after a backup under load that exited 0.

| Reproduction | What the restored cluster did |
|---|---|
| `restore-cuts-remembered-chain` | 361 of 1,550 chains never had their second step, and a resend was a duplicate |
| `merge-cuts-remembered-chain` | After a merge and its redrive, 39 of 60 chains never had their last step |
| `backup-forks-redriven-chain` | 21 of 60 chains had two follow-ups |
| `backup-leaves-hole-in-rare-key` | An order key ran jobs 1, 2 and 5 |
| `backup-replays-redriven-step-out-of-order` | 30 of 30 keys ran an older edit again, without the newer |
| `restore-reruns-remembered-part` | 36 of 60 completed parts ran again, and made their follow-ups twice |
| `restored-final-job-awaits-twice` | 4 final jobs awaited a part that had completed |

**Cause.** A backup read each record as it stood when the reading got there, and then mended the result by rules for chains, order keys, redrives and ticks. Each bug is a place where two of those rules met.

**Fix.** A backup is [the records as they were at one cut](../backup-at-a-cut.md), and the mending is gone.

**Tests.** `BackupCutTest`, and the simulator's `FanOuts`.

**Cost.** See that entry. A cluster at format 7 is backed up by release 0.5.0's program, and one at format 8 only by this release's.
