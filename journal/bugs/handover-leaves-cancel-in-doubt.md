# A handover for a slow disk leaves a cancel in doubt

Open. **Found by** the simulator in calm weather, at seed 4 of cbe07ca5. There a call fails the run if it gets no definite answer.

**How it showed.** Three nodes' disks took 4 ms an operation, and could not keep up. A cancel reached its leader at 8,401 ms, and was not yet answered at 8,499, when that leader began to hand over "as its disk is slow".
At 8,528 it redirected the caller. The job was gone by then, so the client could not tell whether its cancel had removed it, and failed with `unavailable`, as perhaps done. That answer is true.

**Cause.** A leader that hands over waits for its own entries for only 50 ms (`Handover.DRAIN_MILLIS`), as its disk may be the very reason. What is unanswered then is treated as after a crash.

**What would fix it.** A shard could remember which call cancelled a job, as it does for outcomes, so that a resend is confirmed. A longer wait would only make this rarer, and would keep a shard on a stalled disk for longer.

There is no test yet.
