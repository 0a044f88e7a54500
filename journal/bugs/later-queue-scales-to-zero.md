# The autoscaling query gave 0 for a queue with a backlog

Fixed. **Found by** an independent, model-run test of the monitoring.

**How it showed.** After 100 queues had each run a job, another got 500. It had no series, and the recipe's query made 0 of that.

**Cause.** A node never took a label back, and the query took any missing series for an empty queue.

**Fix.** `QueueLabels` chooses at each scrape, by due jobs first. The query gives no answer where the queue's jobs may be under `*`, or a shard has no leader.

**Rejected.** A label for every queue would put no bound on a scrape's memory.

**What it leaves.** With due jobs in over 100 queues of a node, the query has no answer for the smallest until others drain. A queue's counters start again when it regains a label.

**Test.** `AutoscalingTest.aQueueIsSeenAfterAHundredOthersAndNoneThatIsUnseenPassesForEmpty`.
