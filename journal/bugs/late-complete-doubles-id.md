# A late completion let an edit make a second job with one ID

**Found by** an independent, model-run test of IDs.

**How it showed.** While the late completion of a dead letter was being committed, `run_again` was answered `saved` though a job with that ID waited.

**Cause.** The completion's stand-in was the ID's one unapplied record, and an enqueue that found such a record looked no further.

**Fix.** [That of the look-up](lookup-during-redrive.md).

**Test.** `HeldIdTest.aLateCompletionOfADeadLetterDoesNotHideItsSuccessorFromAnEdit`.
