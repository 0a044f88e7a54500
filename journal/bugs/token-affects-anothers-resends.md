# A token that learns another's sender can have its jobs dropped

**Found by** a model-run reading of `Resends`. **Open.**

**How it shows.** One token enqueues with another's `Tidewater-Sender` and its next serial. That one's job is then answered `saved`, and is not. The sender is 64 random bits, so it must have leaked, as from a proxy's log.

**Cause.** A shard keys its marks by the sender alone.

**Considered, and not built.**

- `Guard` could mix the token's name into the sender. A resend that spans the upgrade would then make a second job.
- A shard could mix it in, unless it already knows the plain number. But a caller could then present the mixed number as a plain one.
- Salting with `cluster_secret` stops that, but a resend across a change of the secret would make a second job.

Marks that say which kind they are would avoid all three, and need format 6.

**Test.** `TokensTest.aTokenThatHasLearntAnothersSenderCannotHaveItsJobDropped` is expected to fail.
