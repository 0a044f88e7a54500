# After a restore, retry-now ended the delay of a new payload

**Fixed. Found by** the model with disasters, at seed 88020005268. It fails at 299f3045 and at 4252d719.

**How it showed.** A job failed, and was later given a payload with a delay of 60 s through `run_again`. After a move, two salvages and a merge, `retry-now` counted it, and it ran 50 s before it was due. A plain restore in place of those is enough.

**Cause.** Where a job can expire, a new payload resets its attempts but keeps its last error. Its delay then looks like a backoff, and only the payload's record tells them apart.
`retry-now` read that record if the job had a version or a hold. An imported job has no version, and is given a hold for its delay only if it has used an attempt.

**Fix.** `retry-now` also reads the record of a job that has a failure but no attempt.

**Wrong guess.** That it took a spill or a move, as four short scripts without them had passed. Shrinking the seed's script showed otherwise.

**Cost.** One read for each such job in a `retry-now`.

**Test.** `rigs/model/scripts/retry-now-after-restore-of-edit.txt`, which `ScriptsTest` plays. It and the seed fail without the fix, and pass with it. It was not run on real processes.
