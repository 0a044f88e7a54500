# A backup could time out if thousands of ordered jobs completed meanwhile

**Found by** an independent, model-run test on real processes.

**How it showed.** With 4,000 such jobs it ended with no answer in 15 s. That was seen at a load of 70 to 140 on 32 cores.

**Cause.** `Export` sent up to 4,096 look-ups at once, whose timeouts all started together.

**Fix.** It sends 32 at a time.

**Test.** `JobFinderTest`.
