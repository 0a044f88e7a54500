# `accept-risk` said "no longer waits" of a shard that still did

**Found by** an independent, model-run test of operations, as a lead. It showed with two of three nodes down.

**Cause.** The node that is asked only passes the word on, and the command took its reply for the outcome.

**Fix.** The command waits up to 3 s for the shards' leaders, and says which have none yet. It still exits 0, since an acceptance stands while the empty nodes are started.

**Test.** `LeaderlessStatusTest`.
