# `ok-to-stop` counted on a peer whose disk was hung or full

**Found by** an independent, model-run test of operations. With one node's file system frozen for 20 s, its `/readyz` was 200 and `ok-to-stop` let another node stop. No enqueue was answered after that. The full peer was a lead from reading, and a test confirmed it.

**Cause.** A follower counted as caught up once it had the entries in memory, until megabytes waited. A full one counted as long as it had declined nothing.

**Fix.** A replica reports trouble while a write to its log has waited for 2 s, which `status`, `/readyz` and `ok-to-stop` all go by. `StopCheck` also objects if a shard that has a majority with room would lose it. It does not object for a shard that is full already, since its nodes must restart to get a larger quota.

**Cost.** A node whose writes take over 2 s is not ready meanwhile.

**In an idle cluster** a hung disk showed only 2 s after the next write. That is fixed too: for `ok-to-stop` each node syncs a byte first, and is not counted on if that takes 1.5 s. An empty entry in every group would test the log itself, but costs a write for each shard. Nodes of 18101d19 skip the trial.

**Test.** `OkToStopTest`.
