# A stopped shard held up a Java worker's large results for sound shards

**Fixed. Found by** an independent check of 5444184f, which [paced large results](java-results-hold-up-renewals.md), on real nodes. No release had it.

**How it showed.** One of three nodes with one copy was killed, or two of five with three copies. Results had 60 KB. Of 168 jobs of sound shards, 156 were still leased 26 s after their handlers had returned.
Where jobs took 11 s of a `max_run_ms` of 13 s, they could all lose their leases and run again. With no retries, 118 became dead letters.

**Cause,** by reading. Results for the stopped shard filled the window, which then passed 128 KiB in 4 s. Also, the last renewal before `max_run_ms` shortens a lease, and the next was not brought forward for a result that waited.

**Fix.** The pacing is undone.

**First try.** Sending all waiting results once one had gone unanswered for 4 s ended the stall within 9 s, and two runs at 1 Mbit/s reran nothing. But near `max_run_ms` all 168 jobs still ran again. A change to renewals as well was not tried.

**Cost.** On an uplink of 1 Mbit/s, large results held up renewals again, until [those got a connection of their own](../renewals-beside-the-work.md#java-renewals-pass-the-results).

**Test.** `LargeResultsTest.resultsThatGetNoAnswerDoNotStopTheRest` fails with the pacing.
