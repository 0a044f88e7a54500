# A Java worker began jobs that it knew it had lost

**Found by** an independent, model-run attempt to break [the fix for waiting jobs](job-waiting-for-thread-is-charged.md). With fewer threads than slots, 12 of 16 jobs began up to 12 s after their confirmed cancel.

**Cause.** A job that got its thread was checked only for a shutdown and for `max_run_ms`.

**Fix.** One whose lease has ended or run out is released unbegun.

**Test.** `HandlersTest.aJobThatIsLostWhileItWaitsForAThreadNeverBegins`.
