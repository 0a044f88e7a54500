# With a standby scraped, the loss of the primary raised no critical alert

**Found by** an independent, model-run test of the shipped deployments.

**Cause.** `TidewaterClusterDown`, `TidewaterNodeMissing` and `TidewaterShardMissing` summed over all series, so the standby's nodes stood in for the primary's.

**Fix.** They group by a label `cluster`. It must be on the targets, since a node that is down reports nothing.

**Test.** The case of a primary and its standby in `deploy/alerts-test.yml`.

**Cost.** Operators with several clusters must add the label. A cluster that is retired or renamed counts as down for a day.
