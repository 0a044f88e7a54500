# A replaced node that was only frozen split the cluster

**Found by** an independent, model-run test of replication.

**How it showed.** Node 3 froze, and an empty machine took its ID. The first process thawed and ran on. A later partition left it with node 2, both sides saved jobs, and up to 60 of 180 were lost.

**Cause.** A replica settled once for its process's life, and peers knew a node only by its ID and address. The thawed process voted with no idea of what its successor had promised.

**Fix.** Every consensus message names its sender's [run](../fencing-by-run.md), and peers heed only the latest. A process that hears of its successor stops. Peers tell it in answer to its messages, to its claim of an address, or on its own connection.
A node without replicas has no run that peers know. It stops when a peer with a later map finds another process under its ID.

**Wrong guess.** A first fix stopped a process whose ID the map had moved to another address. It missed two processes under one name, and a replacement that the peer's map did not list yet.

**Cost.** Two small synced writes at each start, and at each peer before it helps. A peer whose disk hangs therefore helps no node to recover. A copy of a directory that reaches one live peer while the real node is cut off from all now stops the real node.

**Tests.** `ReplacedRunTest`, whose six tests with two live processes failed in every seed without the fix, the `aReplacedNode...` tests of `AddressTest`, and the model's `GHOST` searches.
