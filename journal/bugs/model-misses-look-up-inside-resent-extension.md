# The model refuses a look-up between an extension and its stale resend

**Fixed in the model. Found by** simulator seed 89400000299 at c47a851a, which fails `MODEL_ALLOWS`.

**How it showed.** A receiver shortened its lease from 8 s to 200 ms.

| At, in ms | Event |
|---|---|
| 3,522 | The dispatcher takes the extension, and reports it to the shard |
| 3,568 | A look-up shows the lease ending at 3,727 |
| 3,981 | The client has had no answer, and turns to the shard |
| 4,551 | The dispatcher answers `ok` to the first try, which the client has given up |
| 4,566 | The job goes out as attempt 2 |
| 4,622 | The last resend gets `stale` |

**Cause.** The lease was over, so `stale` is true, and `ok` would tell the receiver that it held a job which another had. `Life.report` allows that a first try took effect and the lease ran out before the resend, but only as one step. So it has no place for a look-up in between.
A written history of these calls is allowed without the look-up, refused with it, and allowed with it if the answer is `ok`.

**Wrong guess.** That the lease ended before the extension was on record. The look-up shows that the shard had it.

**Fix.** Such a call has [two moments](../lease-revisions.md#the-rigs).

**Tests.** `ExcusesTest.aLookUpMayShowAnExtensionWhoseResendIsStale`, and `butTheLeaseMustBeOverByTheResend`.
