# The end of the last cut entry's term could give way

**Found by** a model's reading of [owed payloads](../owed-payloads.md), and then shown in the consensus model.

**How it showed.** A holder restarts without knowing that its last entries were committed, and needs the leader's word on where their term ended. Without it, a fetched state replaces its copies. With 70 terms in the log before the debt:

| The leader | Copies left | Seeds that failed |
|---|---|---|
| Came back with an old disk, and was fed cut entries by the debtor | 0 | 7 of 8 |
| Is the debtor, and has restarted. Reading had missed this one | 1, of 2 | 7 of 8 |

A node that restarts must hear from both peers, so both cases need the holder to be up for a moment without hearing the leader.

**Cause.** Past 64 ends the newer ones give way, on the ground that the needed one is among the oldest. That holds only if older ones were let go while the debt grew. A replica that is fed by a debtor is never told that it may, and a restart put back the end of every term in the log.

**Fix.** A follower that is sent a cut entry of an earlier term forgets the ends before that term, and saves that. A restart takes no end from before the first that was saved. We had turned down the first because consensus cannot tell a cut entry from another. It now asks the state machine.

**Cost.** A follower parses each entry of an earlier term once more, which is only in a catch-up or just after an election. Nothing that is stored or sent changes.

**Tests.** In `OwedPayloadsTest`, `soItDoesIfTheLeaderWasFedThoseTermsByTheDebtor` and `aHolderKeepsItsCopiesThoughTheDebtorRestartedWithManyTermsInItsLog`. No test takes the real store through them.
