# A renewal was called stale, and yet kept its job from expiring

**Found by** the model, at seed 162799487226 of 9ce89ad9.

A worker sent a renewal and then a release, without waiting. Under a `concurrency` the shard held the renewal back, took the release first, and so called the renewal stale. But the dispatcher had marked the release as that of a job which had begun, so the job was offered after its expiry.

**Fix.** A renewal that is still unsettled shares the verdict of its worker's release, as the dispatcher took them in that order.

**Test.** The script `release-overtakes-renewal` failed before.
