# A shard whose every copy was down raised no critical alert

**Found by** an independent, model-run test of operations, as a lead. A case for promtool showed it.

**Cause.** `TidewaterShardWithoutLeader` goes by what a shard's live replicas report. With one copy, a dead node leaves none.

**Fix.** Every node reports `tidewater_cluster_shards`, and `TidewaterShardMissing` fires when there are too few leaders for a minute. The map's marks of dead nodes would not do, as they need the control group.

**Cost.** It also fires if a leader runs but cannot be scraped.

**Test.** "a shard's only copy is down" in `deploy/alerts-test.yml`.
