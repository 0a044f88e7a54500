# Rights by queue, when half the requests name no queue

Rights are checked once, in `Guard`, between a native connection and the node. The gateway keeps a client for each token, so HTTP and SQS need no rules of their own.
Enqueues, subscriptions and policies name their queue. Outcomes do not, and a late `complete` finishes its job on the strength of the key alone: the hash of a
known ID and a small number. A worker of one queue could have finished any other's jobs. The options, weighed on paper:

- **Remember the leases that each connection was given.** An outcome may come on another connection, through another node, after a failover.
- **Have the dispatcher and the shard check the queue.** Two more places would know about tokens, and the shard would have to read a spilled job to learn its queue.
- **Seal the lease.** The guard adds an HMAC of the key and the queue on the way out, and checks it against the token's queues on the way in. It needs no state, any node can
  check it, and the state machines never see it. This was built.

Signed tokens, with their rights inside, would have spared copying a file to every node. Revoking one needs a copied list all the same, so there is just the file.
