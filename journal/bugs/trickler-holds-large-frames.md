# A sender that trickled held up every other large frame on the native port

**Found by** the tests of [back pressure](../back-pressure.md), which cured only the sender that is fully silent.

**Cause.** Any read counted as progress, so a byte now and then kept a frame's reservation for the whole 20 s that a frame may take.

**Fix.** Progress is a sixteenth of the frame. While others wait, a sender that makes none is closed, as a silent one is. Charging bytes as they arrive, as [HTTP does](slow-producer-stops-http.md),
was not tried: a frame's buffer takes its full size at once, so that the socket can read straight into it.

**What is left.** A sender that is slow but steady keeps its turn until its frame is whole, at most 20 s. [Another token has a turn meanwhile](slow-callers-hold-up-other-tokens.md).

**Cost.** After a wave of stalled senders patience is short, and an honest sender on a slow link may then be closed, and send again.

**Test.** `ReadGateTest.aSenderThatTricklesWastesItsTurnAndOneThatGetsOnDoesNot`. It was not shown on real processes.
