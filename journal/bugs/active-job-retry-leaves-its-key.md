# An Active Job retry with the same arguments lost its place in its order key

**Found by** an independent, model-run test of the clients, before the change that caused it was released.

**How it showed.** A job had a time in its user's zone, or an object that another producer had written. Under `retry_on`, later jobs of its key ran before its retry.

**Cause.** Only [a retry with the same arguments](active-job-retry-leaves-its-batch.md) keeps its place, and they were compared as written. A retry writes them anew, in another form.

**Fix.** If the forms differ, both are read and written again by Active Job, and then compared.

**Test.** `ActiveJobTest.evenIfTheRetryWritesItsArgumentsInAnotherForm`.

**Cost.** Such a retry looks up its arguments' records twice more.
