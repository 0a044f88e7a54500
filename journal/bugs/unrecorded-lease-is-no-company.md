# A job was charged though another of its poll was lost with it

Fixed. **Found by** the simulator's `ATTEMPTS_EXACT`, at seed 9731030 of a commit that was not kept.

**How it shows.** Two leases of one poll ran out in the same tick. One was a limited job's, whose record its shard had not confirmed. That one was spared, and the other lost an attempt.

**Cause.** A lease that is not yet on record is spared without being judged, and so was not noted as a loss of its poller. Had it run out a tick later, it would have been open, and have spared the other.

**Fix.** It is noted like any other loss. The unrecorded job cannot have crashed anything, so the check could have been loosened instead. But the manual says that leases that are lost together cost no attempt, and the answer should not depend on a tick.

**Test.** `UnrecordedLeaseTest.norIsAJobOfItsPollThatRunsOutWithIt`.
