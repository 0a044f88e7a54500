# A dispatcher that was paused with its clocks starts a cancelled job

**A limit. Found by** an independent, model-run review: the simulator's `ClockFaults` pauses no dispatcher, and the manual did not say why.

**How it shows.** A hypervisor freezes the dispatcher's machine, with its clocks. Its shard writes it off, and confirms a cancel. The machine wakes, and a poll reaches it before any peer's message. Its [start lease](../start-lease.md) seems to have time left, so it hands out the job.
This lasts for the rest of that lease, or until a peer is heard. A pause of the process alone does no harm, as the clocks run on.

**Why it stays.** Until a peer speaks, the dispatcher has seen just what it would have seen with no pause. Only a round trip before every start would tell the two apart.

**Tests.** `PausedDispatcherTest.evenIfThePollReachesItBeforeAnyPeerDoes` is expected to fail. Its other cases pass.
