# A cut-off node gave old policies, and took 15 s to refuse new ones

**Found by** an independent, model-run test of the clients and connectors. The manual says that such a node answers 503 at once.

**Cause.** It gave up only on calls to shards and dispatchers. Changes waited out their time for the control group, and reads came from the node's own map.

**Fix.** It refuses requests for policies, limits and schedules, and the SQS actions that read or change a queue's settings. Statistics are still served, as they show what is wrong.

**Cost.** Policies cannot be read over HTTP at such a node.

**Test.** `CutOffGatewayTest`.
