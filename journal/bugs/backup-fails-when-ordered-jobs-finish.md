# A backup could time out if thousands of ordered jobs completed meanwhile

**Found by** an independent, model-run test on real processes.

**How it showed.** With 4,000 such jobs it ended with no answer in 15 s. That was seen at a load of 70 to 140 on 32 cores.

**Cause.** `Export` sent up to 4,096 look-ups at once, whose timeouts all started together.

**Fix.** At first it sent 32 at a time. Now a backup [makes no look-ups](backup-leaves-gap-in-order-key.md), so that code and its test are gone.
