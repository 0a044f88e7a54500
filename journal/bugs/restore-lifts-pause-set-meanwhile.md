# A restore lifted a pause that was set while the cluster was closed

**Found by** an independent, model-run test of the operator's tools, on real processes.

**How it showed.** 20 queues were paused a second into the restore of 2,000 policies. 13 of the pauses were lifted, and those jobs started.

**Cause.** The restore worked out which pauses to keep from the map that it had read before it closed the cluster, and then replaced whole policies.

**Fix.** Those writes set a pause or leave that field alone. A backup's `paused: false` is set after the jobs are loaded, by the map of that time and with a compare-and-set, and not where it would undo the operator's pause.

**Test.** `OverlappingRestoresTest.liftsNoPauseThatIsSetMeanwhile`.

**Cost.** One more edit for each policy that has `paused: false`. An abandoned restore lacks those.
