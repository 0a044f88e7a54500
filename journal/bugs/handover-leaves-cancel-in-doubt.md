# A handover for a slow disk left a cancel in doubt

**Found by** the simulator in calm weather, at seed 4 of cbe07ca5. There a call fails the run if it gets no definite answer.

**How it showed.** Three nodes' disks took 4 ms an operation, and could not keep up. A cancel reached its leader at 8,401 ms, and was not yet answered at 8,499, when that leader began to hand over "as its disk is slow".
At 8,528 it redirected the caller. The job was gone by then, so the client could not tell whether its cancel had removed it, and failed with `unavailable`, as perhaps done. That answer is true.

**Cause.** A leader that hands over waits for its own entries for only 50 ms (`Handover.DRAIN_MILLIS`), as its disk may be the very reason. What is unanswered then is treated as after a crash.

**Fix.** A cancel carries its call's number, which the shard logs after the removal as a sender's mark (`CancelMarks`). So nothing of a new kind is stored. The look-up that follows a doubt asks for that mark, and the new leader confirms the cancel. This covers a crash too.
A longer wait would only have made the doubt rarer, and would keep a shard on a stalled disk for longer.

The job is gone by then, so the client answers with the one that it had looked up. That would be wrong if the job had started in between. So the shard makes the mark only if the job's state, attempts and time are what the caller saw, and its payload was never replaced.
Storing the job's view instead would cover those too, but takes a read before each removal, and a new kind of record.

**What is left.** Such a changed job's cancel can still end as `unknown`, as can any on a shard with over 2,000 senders. So can the loser of two rival cancels, which has no mark: on real nodes that was all 7 of those whose leader was lost. So can one whose gateway is lost, as HTTP callers do not number their cancels.

**Test.** `UnansweredCancelTest` kills the leader at eight moments of two rival cancels. With the marks ignored, one of them fails. The hand-over of the seed above was not replayed.
