# `status` gave a full count, and said that it left out every shard

**Found by** an independent, model-run test of the clients and connectors.

**Cause.** Only the table of types lacks a shard that has no leader. The totals use a follower's figures, but the note spoke of all counts.

**Fix.** It says which is which.

**Test.** `LeaderlessStatusTest`.
