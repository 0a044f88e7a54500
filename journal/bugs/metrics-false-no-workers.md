# `/metrics` said `no_workers` for every healthy queue that had a job

**Found by** an independent, model-run test of the connectors. It met the condition of the sample alert.

**Cause.** A queue that no dispatcher knows is taken to have no workers. A scrape applied that to one node's figures, in which every queue of another dispatcher is unknown.

**Fix.** A scrape infers nothing, and gives only what its own dispatcher says.

The same inference was switched off in the cluster's statistics while any node was silent, so a browser test saw 3,000 queues with no worker as "Catching up". It now holds there too, once a job has lain in the log for five seconds.

**Cost.** Among thousands of queues with no worker, those that their dispatcher has forgotten have no such series. The age of their oldest job still shows.

**Test.** `TypeSummaryTest`.
