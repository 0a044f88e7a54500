# A delayed job that was never sent showed as dispatched

Fixed. **Found by** the [reference model](../reference-model.md), at seed 294019610908 of 0a8de011.

**How it shows.** A pull was reading a job from a slow disk when `run_again` gave it a delayed payload. Until the read ended, look-ups and listings showed it as `dispatched`, with a due time in the future.

**Cause.** The relay counts a job as in flight from when a pull chooses it. A job whose change is [applied during the read](three-rare-answers.md) is never sent, so no dispatcher could hold this one.

**Fix.** A job that is not due shows as `dispatched` only once it has been sent. Cancels still count a chosen job as dispatched, since it may be sent before they commit.

**Test.** `ScriptsTest` plays `rigs/model/scripts/unsent-job-shown-dispatched.txt`.
