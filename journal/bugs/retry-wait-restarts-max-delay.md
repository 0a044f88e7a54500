# A short wait restarted `max_delay_ms`

**Found by** an independent, model-run test of `max_delay_ms`, on real nodes.

**How it showed.** A job was edited every 0.3 s while an older payload ran. That run failed with `retry_in_ms: 100`, and the job next started 18.3 s after the first edit, with a bound of 10 s.

**Cause.** One method restarted a payload's expiry both after a run of it and after a wait in which it had not run. It dropped the edits' first time in both cases.

**Fix.** A wait that an older run asks for keeps that time, and so does ending such a wait early. It costs nothing.

**Test.** `EditsTest.aWaitThatAnOlderRunAsksForDoesNotRestartTheBound`.
