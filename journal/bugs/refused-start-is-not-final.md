# A release was confirmed after its lease was called stale

Fixed. **Found by** the simulator's `STALE_IS_FINAL`, at seeds 1821000038, 300821000077 and 821000109.

**How it showed.** A limited job expired while faults held up the answer to its client's check before the start. That check was answered `stale`. The client then gave the job back, and that was answered `ok`.
The second answer changed nothing, and no handler had seen the job.

**Cause.** `Lifecycle.checkStart` ended the lease as a release, and the shard noted it as one. The client's own release then passed for the resend of that.

**Fix.** It is noted as a permanent failure, since the job is about to die. An ending is stored in two bits, whose values are all taken. So a resent permanent failure of that lease would now be confirmed instead, but a client sends none for a job that it may not start.

**Wrong guess.** That the limit's new epoch had refused the lease. A test of that passed.

**Test.** `RefusedStartTest`. The three seeds pass with only this change.
