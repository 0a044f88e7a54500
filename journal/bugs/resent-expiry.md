# An expiry that was sent again took effect again

**Found by** simulator seed 74043639 at 355b9391 (`NOTHING_EARLY`).

**How it showed.** A lease was lost in company, and its dispatcher missed the verdict. The job ran elsewhere and was snoozed for 698 ms.
The first dispatcher's next round named the job as held and repeated the expiry, which made the job due at once.

**Cause.** The shard took a lease that it had not recorded to be open if the job had fewer attempts than the lease's number. A spared loss, a snooze and a replaced
payload all put that count back. Failures and releases were remembered by lease ID, but not expiries, the shard's own among them, nor the completion of an older payload.

**Fix.** `RecentOutcomes` remembers every ending that leaves the job unfinished, and the one test for an open lease asks it. It remembers for two minutes, so a dispatcher
gives up a report that has gone unanswered for one. Reusing the code of a release was the first idea, but a worker's resent release would then be confirmed after it had been called stale.
The new endings stand under the complement of the lease's ID, in blocks of the same format, which an older node keeps and never consults.

**Cost.** Two bits for each expired lease. A shard that has had over 65,000 words of endings in two minutes drops the oldest early.

**Test.** `ResentEndingTest`. Without the fix one loss counted twice, and eight times where verdicts were lost for long. The seed passes, and still resends that expiry.

## Past that memory (K24)

Found by reading. A resend of a dropped ending was judged by attempts alone, and `ForgottenEndingTest` showed it cut a snooze of a minute short.

**Fix.** A dispatcher repeats a report only in a new round. So for a job that it has from an earlier round, it can no longer vouch for a lease whose ending may have been dropped. The lease is treated as one whose dispatcher was lost.
A floor on lease IDs was not built: it would refuse first reports too, for as long as a quiet dispatcher stays in one block.

**Cost.** In that state a young lease that spans two rounds cannot be recorded or failed, so its job may run again at once, and at no cost in attempts.

**That refused too much.** Found by reading. A job that was only buffered in the earlier round got a new lease, whose failure or snooze was refused too. A dispatcher now names its last lease as a round opens, and later ones are not doubted.
`ForgottenEndingTest.aLeaseOfTheNewRoundStillEndsAsItsWorkerSays` failed before.
