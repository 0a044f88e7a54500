# A job that completed just as `keep_finished_ms` was set had no worker in its record

**Found by** the model, at seed 77870014729.

**How it showed.** A completion with no result was sent together with the policy. The look-up gave a record with no `worker` and no `started_at_ms`, though the lease was open and nothing had failed.

**Cause.** Two nodes each decided by their own map. The dispatcher named the run only under the policy or with a result, and the shard, whose map was newer, kept a record.

**Fix.** The dispatcher names the run of every completion, and only the shard decides. A connection now formats its address once.

**Rejected.** Keeping no record of a completion that names no run. A dispatcher that has lapsed can lack a policy that has been confirmed, and its job would lose its whole record.
b4c34ffc had the manual allow the gap. That sentence is gone.

**Cost.** Each completion carries its worker's name or address and a few more bytes from the dispatcher to the shard, also without the policy. Nothing more is stored. The CPU was not measured.

**Test.** `ResultsTest.oneWithNoResultStillNamesItsRun` failed before, as did the script `record-lacks-worker.txt`.
