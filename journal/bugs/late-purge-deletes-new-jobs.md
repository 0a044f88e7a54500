# A late purge removed jobs that were saved after it had returned

Found by an independent, model-run test of clients' records, with one link cut for a few seconds. A step's first try arrived after its resend had been answered, and chose its jobs then.

Fixing the sweep's end beforehand would spare new jobs, but a late deletion of dead letters would still take older jobs that had died since. So each step has a random name and numbers its tries,
and a resend raises a floor in the shard's marks. A first try stores nothing. This covers purges, redrives, deletions and `retry-now`.

`LateRemovalTest.ofAPurge` and `LateCopiesTest` show it.
