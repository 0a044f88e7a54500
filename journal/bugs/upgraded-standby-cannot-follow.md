# An upgraded standby could not follow a primary on 0.5.0

**Found by** an independent, model-run test of the rolling upgrade, on real nodes. b3f61d606 and f9c2e8d29 caused it, and it was never released.

**How it showed.** The standby was upgraded first, as the manual says. Every pull was refused as malformed, and the primary's loss then cost 200 of 200 later jobs.

**Cause.** A pull's ask is encoded apart from its message, by a codec that skips no extension, advisory or not. Two were added there.

**Fix.** The pull has the ask as 0.5.0 declares it, and the extended one in an advisory extension of the message. That costs some tens of bytes a pull.

**Test.** `StandbyFormatTest.aPrimaryOfTheLastReleaseCanReadEveryPull`. It was not run without the fix.
