# An outbox row made two jobs if it was resent while the relay lacked the right

**Fixed.** A relay saves a claim's jobs, and dies before it deletes their rows. The jobs finish. The token then loses `produce` on their queue, a relay starts, and the right is given back.
Each of 30 rows ran twice. Nothing is lost.

**Cause.** Rights are checked before a shard looks at its marks, so the resend gets `forbidden` and not its first answer. `ClaimSending.take` treats that like `quota_exhausted`, which shards do remember, as proof that the row is not saved.
The claim is settled, and the rows are later sent under new serials.

**Weighed on paper.**

| Option | Catch |
|---|---|
| Keep a resent claim open while any row is `forbidden` | A queue that the token never had is in a claim every second. A fault then would stop all other queues' rows |
| Set such rows aside | Likewise, it would set aside rows that were never saved, and break their keys' order |
| Keep the sender and serial with each such row | It needs two columns, and that sender must make no further claim, or its floor would pass them |
| Let a shard answer a forbidden job from its token's own marks, and record the refusal there | The most promising, as `forbidden` would then be like a quota. It changes the check of rights |

**Fix.** The last of these. `Guard` passes a lasting sender's forbidden job on with a bit that says so. The shard gives its earlier answer, or records the refusal, so that a late first try gets that too.
A token that may enqueue nowhere must not make shards store marks, so its rows are `unknown`. Its claim stays open, which holds up no row that could have gone.

**Test.** `OutboxRightsTest.aRowThatIsSentAgainWhileTheRightIsMissingMakesOneJob`.
