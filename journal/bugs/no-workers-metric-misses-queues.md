# The metrics gave `no_workers` for only 64 queues a node

Fixed. **Found by** an independent, model-run test of the monitoring.

**How it showed.** `/v1/stats` said that 90 queues had no worker, and `/metrics` said so of 64.

**Cause.** A dispatcher keeps a record of only so many queues without workers. The statistics infer the rest from the whole cluster's figures, which a scrape did not have.

**Fix.** The node that leads the control group asks for those figures when it is scraped, and reports each cause that no dispatcher does. That covers `paused` and `order_keys` too. It waits for a second at most, and then uses the last answer.

**Rejected.** A node cannot infer it alone, as a queue's jobs and its dispatcher are mostly on different nodes. A higher bound would still give way when memory is short.

**Cost.** One gathering of statistics for each scrape of one node, as for one refresh of the dashboard.

**Test.** `AutoscalingTest.everyQueueWithoutWorkersSaysSo`.
