# Node.js handlers that blocked for a quarter of the lease still lost leases

The first fix of [node-batch-starves-renewals](node-batch-starves-renewals.md) was too weak.
