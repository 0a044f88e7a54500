# A passed-on request that comes twice

Simulator seed 30062349, at ff5f4c3, repeated a passed-on enqueue on the network. The first copy was answered `duplicate`. The leader then restarted, the original job
finished, and the second copy made a job. The leader knew repeats by their numbers, but only in memory.

The sender's mark in the log has a fence against *earlier* requests, so the smallest fix was to have it bar the same request too. That covers only enqueues. A repeated
cancellation or purge would still have removed later jobs.

Instead a request names the epoch of the leader's node, which is drawn anew whenever the node forgets its numbers. A request for another epoch is not served.
One that names no epoch can have been served nowhere, so the node that passes it on repeats it with the right one. That costs one round trip for each pair of nodes.
