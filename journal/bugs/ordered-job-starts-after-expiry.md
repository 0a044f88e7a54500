# An ordered job could start after its expiry

**Found by** reading, in an independent, model-run review.

**How it showed.** In a test, a shard recorded the first lease of an ordered job whose expiry had passed. It was not seen on real processes.

**Cause.** Such a job starts only once its lease is on record, which a slow link or read can delay. The shard refused a late lease only under a `concurrency`.

**Fix.** It refuses an ordered job's too.

**Test.** `OrderedExpiryTest`.
