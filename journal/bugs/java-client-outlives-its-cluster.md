# After a restore at the same addresses, Java workers stayed idle and said nothing

**Found by** an independent, model-run test of the operator's tools. Four `work` processes had run no job and logged no line 75 s after their cluster was replaced.

**Cause.** A client keeps to the cluster that it first met, and took a node of another for one that is down. That guard also had a hole: a connection to a node that had no cluster yet was kept after the node had joined one, so a client could half work, on the old map.

**Fix.** Once most of its seeds belong to another cluster and no node of its own answers, the client fails its calls and stops its workers with `wrong_cluster`. It does not stay connected to a node that has no cluster.

**Rejected.** Following the new cluster. A drill's cluster at a reused address would then get live jobs.

Also stopping when only one seed of three is another cluster's and the rest are down. That looks the same as an outage in which an address has been reused, and workers must outlast that. The client logs a warning then.

**Tests.** `EnqueuesTest.aClientWhoseClusterHasBeenReplacedSaysSo` and `TransportTest.aClientOfAClusterLeavesANodeThatHasNoneYet`.
