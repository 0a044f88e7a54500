# Each token kept its own copies of the cluster map

**Found by** an independent, model-run test of overload. With 4,000 policies, the 135th token to call killed a node of 512 MB.

**Cause.** A gateway has a client for each token and thread, and each kept the map that it had decoded.

**Fix.** All clients of a process share one copy of equal maps. The gateway's [all follow the map](sqs-stale-queue-delay.md), so they have the same one. Maps are compared whole, since two clusters, or two tokens' views, may share a version.

**Cost.** A client hashes and compares each new map. Clients of idle tokens stay open, a few connections each.

**Test.** `AdministrationTest.clientsThatHaveTheSameMapShareOneCopy`.
