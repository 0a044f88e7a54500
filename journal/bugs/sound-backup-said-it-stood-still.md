# A sound backup could say that it had stood still for ten minutes

**Found by** the simulator's first run of backups and restores, in one of 60 seeds.

**How it showed.** A shard split just as the backup ended. The backup then said that its batches might await parts that had ended, for which the command exits 1. Nothing was missing.

**Cause.** One request both ended a shard's hold and asked whether it had lapsed. The split's child took its tables after the parent's hold had ended, and so had none. A resend had the same effect.
From reading, the reverse could happen too: a renewal brought a lapsed hold back, so its resend hid the lapse.

**Fix.** A last renewal asks, and the end asks nothing. A hold that has lapsed stays so.

**Tests.** The simulator's backups repeat a tenth of their calls, and fail on any flaw. `BatchTest.aResentRenewalDoesNotHideThatAHoldHasLapsed` has the reverse.
