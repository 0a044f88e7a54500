# A backup can time out if thousands of ordered jobs complete meanwhile

**Found by** an independent, model-run test on real processes. **Open**, with no test yet.

**How it shows.** With 4,000 such jobs it ended with no answer in 15 s. That was seen only at a load of 70 to 140 on 32 cores, and was not tried on quiet ones.

**Cause**, from reading. Since deb19b27, `Export.mayCarryOn` sends up to 4,096 look-ups at once, whose timeouts all start together.
