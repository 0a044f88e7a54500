# A slow rate charges a start that no job used

**Found by** an independent, model-run attempt to break [exact rates](bug-rate-is-passed.md), which caused it. An hourly job waited some seconds for a shared slot. Afterwards no job of its type started, though none ever had.

**Cause.** A slow rate's start is logged before it is handed out, and nothing takes that back if it goes unused. Only the issuer's memory knows better.

**Fixed, with no fault.** The issuer forgot an idle queue after a minute, and then believed its own log. It now keeps the queue until its logged starts have run out.

**Open, after a failover or a restart.** The next issuer cannot tell a start that was used from one that was not, so the job waits out the interval. Past 128 slow rates in a queue, that holds for all of them.
Logging only when a slot is free would starve the job behind a backlog that shares its limit. Taking back a start that comes home unused would mend the cancelled job, but not one that still waits; it is not built.
The logging stays, since without it a failover passes the rate.

**Tests.** `UnusedStartTest`, whose `andThoughTheNodesHaveRestarted` is expected to fail.
