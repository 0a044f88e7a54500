# A job that waited out its backoff was shown as dispatched

Fixed. **Found by** the simulator's `MODEL_ALLOWS`, at seed 304177 of 7978c021.

**How it showed.** A worker's dispatcher had died, so the shard took its failure, and confirmed it. For 0.4 s more, look-ups and listings showed the job as `dispatched`.

**Cause.** A dispatcher that is written off keeps its jobs until it lapses. A job that is not due was shown as `dispatched` whenever a dispatcher had it, since an edit can delay a job whose old payload is running.

**Fix.** A job in a backoff or a snooze is shown as `delayed`, as only the end of a run begins those.

**Test.** `WrittenOffDispatcherTest.aJobThatTheShardHasPutOffShowsAsDelayedAtOnce`.
