# Open: a survivor that was catching up loses jobs that are saved after `accept-risk`

**Found by** an independent, model-run attempt to break [the fix for catch-ups](bug-catch-up-misses-jobs-after-loss.md), which leaves this case out. 5226a23d has it too.

**How it shows.** Two of three nodes were catching up when the third lost its disk, and the shard went on from one of them. Its replicas then held 1,996, 28 and 28 jobs, with all nodes ready.
109 of 300 new jobs could not be found while the survivor led. 106 of 300 earlier ones were answered `duplicate`, and never ran once it stopped. That was so in both of two runs.

**Cause, from reading.** The survivor has fetched jobs that its log lacks. Its followers are filled from that log, so they get neither those jobs nor its next number, and a later leader gives the numbers out again.

Nothing has been tried, and there is no test yet.
