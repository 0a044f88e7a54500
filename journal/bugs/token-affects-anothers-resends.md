# A token that learns another's sender can have its jobs dropped

**Found by** a model-run reading of `Resends`.

**How it showed.** One token enqueues with another's `Tidewater-Sender` and its next serial. That one's job is then answered `saved`, and is not. The sender is 64 random bits, so it must have leaked, as from a proxy's log.

**Cause.** A shard keyed its marks by the sender alone. So it did the names of bulk calls, and the numbers of SQS calls.

**Fix.** `Guard` stamps each request with its token's name. From cluster format 6, a shard writes these records under a SHA-256 of that and the number (`OwnedNumbers`). It also reads the plain number, so a resend across the upgrade is known.
A caller that presents the mixed number as a plain one can thus only read. An SQS call belongs to its queue instead, as an SDK may sign its retry with new credentials.

**Rejected.**

- Mixing in `Guard`: a resend across the upgrade would make a second job.
- Writing to the plain number while the shard knows it: a caller could present the mixed one, and a busy sender would never be protected.
- Salting with `cluster_secret`: a resend across a change of the secret would make a second job.
- A cheap mix: it could be solved for the number that gives another token's key.

**Cost.** With tokens, a job takes two look-ups of its marks in place of one, which we have not timed. A resend must use a token of the same name.

**A mistake.** The test that was expected to fail did so because it sent no token. Once mended, it failed without the fix and passed with it.

**Tests.** `TokensTest.aTokenThatHasLearntAnothersSenderCannotHaveItsJobDropped`; `ResentEnqueueTest.noTokenCanRaiseAnothersFloorOrOvertakeItsPurge` and `aTokensResendIsKnownAcrossARaiseOfTheFormat`.
