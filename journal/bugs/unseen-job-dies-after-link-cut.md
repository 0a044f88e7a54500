# A job that no worker saw was charged after a link cut

**Found by** an independent, model-run test of partitions, on real nodes.

**How it showed.** With the link between a gateway and a dispatcher cut for 8 s, 4 of 12 jobs with no retries became dead letters that no poll had returned.

**Cause.** A poll that ended, by its wait or by its other dispatcher's answer, forgot its unanswered requests. When their connection was then replaced, nobody told the dispatcher
that [its deliveries had not arrived](../lost-deliveries.md). A worker that stopped while its dispatcher was silent forgot its subscriptions likewise.

**Fix.** Both stay on their connection until they are answered or it ends. What they still bring is given back.

**Cost.** None measured. A client that never reaches that dispatcher again still leaves the job to its lease, as the dispatcher cannot tell that from a worker that took the job and died.

**Tests.** `PollTest.aLosingDispatcherThatNeverAnsweredIsToldThatItsJobsDidNotArrive`, and the next one there.
