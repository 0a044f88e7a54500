# Jobs that go down with a connection

In the `chaos` fault `refuse`, three timed jobs first ran after up to 8.7 s, as second attempts. Their leases lasted 8 s. A dispatcher frees a
payload once it is sent, and cannot tell whether it arrived, so a job in a broken socket's buffer waited out its lease and was charged for it.

The options were weighed on paper, and only the last was built.

| Option | Against it |
|---|---|
| Release a connection's leases when it breaks | The worker is usually alive and running them, so each break would rerun jobs |
| Acknowledge every delivery | A message more on the hot path, for a rare fault |
| Release what a new subscription does not list as busy | Outcomes in flight are not listed either, and a poll has no successor |
| The client names the last job that the lost subscription or poll brought | Needs numbers that are unique among clients |

Deliveries on a connection keep their order and lease numbers rise, so one token divides what arrived from what did not. Clients now start their
request numbers at random among 2^47. The notice is a `Subscribe` with a negative number and no slots, because a node of 0.1.0 closes the connection
on a new kind of message, and takes this one for the end of a subscription that it does not have. The dispatcher gathers notices for a tick,
so that thousands of returning workers cost one pass over its leases.

In seven later `refuse` faults the worst first run took 1,326 ms. A worker that never reaches the dispatcher again still leaves its jobs to their leases.
