# Behind nginx, a worker's clean stop cost a job that it never started an attempt

**Found by** an independent, model-run test of the clients. In 60 stops of a Python worker with one slot, 5 to 15 jobs with no retries died unrun.

**Cause.** Both HTTP clients ended their open poll by a half-close. nginx takes that for a hang-up, and drops a reply that the node has already written.

**Fix.** A poll has a random name, and `POST /v1/leases/end` makes it reply. The client repeats that until the reply comes, and gives back its jobs. The grace counts from the stop, and not from that reply.

**Rejected.** Polls so short that they can be waited out, as thousands of idle workers would pay for them. A half-close after a second of silence, which only makes the race rare. That remains for a node of 0.3.0, which has no other way.

**Test.** `HttpMishapsTest.aClosingWorkerEndsItsPollByARequest`.

**Cost.** One more endpoint. An idle worker's stop takes a second at a node of 0.3.0, and up to 15 s behind a balancer that never picks the poll's node.
