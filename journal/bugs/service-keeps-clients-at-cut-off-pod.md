# Behind a Kubernetes Service, clients stayed with a cut-off pod

**Found by** an independent, model-run test of the clients and the shipped deployments. Four clients saved nothing from 15 to 55 s after their pod had left the Service.

**Cause.** A Service chooses a pod for each connection, and the pod's 503 kept the connection open.

**Fix.** A cut-off node answers what is running on a connection, and closes it.

**Test.** `HttpServerTest.aCutOffNodeAnswersWhatIsRunningAndThenCloses`. **Cost.** A handshake for each request to a cut-off node.
