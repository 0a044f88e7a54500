# An old dead letter held an ID that a cancel had freed

**Found by** the reference model, which was then made to allow it. An independent, model-run test showed it on real processes.

**How it showed.** Twenty IDs each had a dead letter and a later job, which was cancelled. After `remember_ms` was raised, all 20 enqueues got `duplicate`, and none ran.

**Cause.** A cancel marked the ID as free only for as long as the policy of that moment would have held it, and the next job dropped the mark.

**Fix.** [The letter itself is marked](../jobs-of-one-id.md) when a later job takes its ID, and never holds it again. The model no longer allows the fault.

**Cost.** It needs cluster format 6. A letter that was followed before that is marked only when the next job comes.

**Tests.** `HeldIdTest.aFreedIdStaysFreeWhenThePolicyIsRaisedAndAfterARestore` and `.andWhenItsNextJobHasFinished`. 

**Since 0.5.0** no format below 6 is served, and [a letter from before it holds no ID](../one-stop-upgrade.md#dead-letters-from-before-format-6) (`UnmarkedLettersTest`).
