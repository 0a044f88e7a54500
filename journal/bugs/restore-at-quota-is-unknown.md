# A restore at the quota answered `unknown`

**Found by** an independent, model-run test of recovery, over HTTP.

**Cause.** A shard that is near its quota puts a request off while it reclaims space. The client counts such a try as one that may have landed, so the refusal that followed became a 503 `unknown`.

**Fix.** A restore that meets the quota is refused, with a 507 over HTTP. It has saved a part of the backup either way, and a merge finishes it.

**Test.** `AdministrationTest.aRestoreThatWasPutOffAndThenMeetsTheQuotaIsRefused`. One real restore of large jobs into one node did not show the bug.
