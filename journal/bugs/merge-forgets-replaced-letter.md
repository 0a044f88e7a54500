# A merge dropped the mark of a replaced dead letter

**Found by** an independent, model-run test on real processes.

**How it showed.** A job died, and a backup went to a standby. The ID got a `run_again`, which died too, and a second backup was merged. A redrive there ran the older payload and skipped the newer.

**Cause.** A merge kept the letter that the cluster had, and never looked at the `sequel` of its copy.

**Fix.** `Merger.catchUp` gives the job here whatever its copy knows, the mark included.

**Elsewhere.** A letter of one side got no mark for a later job of the other, so a longer `remember_ms` made it hold the ID again. And a cluster held at format 5 stored a backup's marks, which release 0.3.0 cannot read. Every arriving state now passes `Merger.stateOf`.

**Tests.** In `MergeTest`: `aLetterLearnsThatItsPayloadWasReplaced` and `aLetterLearnsThatItsIdHasPassedOn`.
