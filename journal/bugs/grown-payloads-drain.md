# A drain of grown payloads killed every node

**Found by** an independent, model-run test of `run_again`.

**How it showed.** 1,800 jobs grew from 5 bytes to 700 KB. With one worker all three nodes ran out of heap, and again after a restart.

**Cause.** That of [grown payloads](grown-payloads.md). A pull read up to 512 newest payloads, and kept the two that fitted.

**Fix.** A pull finds the newest records first, and reads as many as fit, in order. A large job therefore cannot be passed over for ever by small ones.

**Cost.** A pull still takes as many replaced jobs from their lane as it may, and puts back those that do not fit.

**Test.** `GrownPayloadsTest`.
