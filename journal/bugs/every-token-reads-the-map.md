# Every token could read every queue's policy

**Fixed (K36). Found by** reading, and then shown on a real node.

**How it showed.** A Java client whose token may only enqueue to two queues listed the policies of all the others. The gateway's clients get the same map, so `GET /v1/policies` and SQS's `ListQueues` showed them too. The map also had every shared limit and the names of used and wide queues. Schedules were left out already.

**Fix.** `MapScreen` takes these out of each map and step that a token is sent, which covers all three interfaces. The map keeps its shape, so the producers of 0.4.0 read it.

**A trap.** A client keeps its map when its token's rights change, and later steps would never bring a new queue's policies. So each reply names its view, and a node that is asked with another sends the map whole. Sending it whole on every new connection needs no field, but costs most when all clients reconnect at once.

**Tests.** `TokensTest.aTokenReadsOnlyItsOwnQueuesPoliciesOnEveryInterface`, `.aTokenWhoseRightsChangeReadsThePoliciesOfItsPresentQueues`, and `GuardTest`.
