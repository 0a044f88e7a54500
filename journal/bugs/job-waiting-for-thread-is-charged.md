# A Java worker failed jobs that only waited for a thread

**Found by** an independent, model-run test of the clients. With 16 slots, an executor of two threads and a `max_run_ms` of 4 s, 14 of 16 jobs became dead letters. Twelve had never reached the handler.

**Cause.** A run's time counted from its delivery, and a job that was written off was failed whether or not it had begun.

**Fix.** The time counts from when the handler gets its thread. A job that has not begun is released, for whatever reason it ends.

**Cost.** A job can be held for twice `max_run_ms`: once waiting, and once running.

**Tests.** `HandlersTest.aJobThatNeverGotAThreadCostsNoAttempt` and `aWaitForAThreadIsNoPartOfARun`.
