# A frozen node that woke stopped its successor, and then stopped too

**Found by** an independent, model-run test of operations.

**How it showed.** Two of three machines froze, and empty nodes were admitted under their IDs. When the machines woke, the old processes stopped as replaced, and the new ones with `ID N is in use`.

**Cause.** Two rules chose between the processes, and disagreed. Runs stopped the old one. The check of addresses stopped the new one, which obeyed any `Unwelcome` until it had heard a leader of the control group.

**Fix.** `StillHere` and `Unwelcome` name the run that holds the ID, in advisory extensions. A process that a peer has admitted in place of that run takes no notice.

**Weighed on paper.** Having a higher number is not enough: every claimant is told the latest run, and takes the next, before it is admitted.

**What it leaves.** A newcomer that has yet to hear of its admission still obeys, as does one that 0.3.0 turns away. It exits 1, and can be started again.

**Test.** `AddressTest.replacedNodesThatThawTogetherDoNotTurnTheirSuccessorsAway`. All four seeds failed before.
