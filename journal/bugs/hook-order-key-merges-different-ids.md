# An order key that a hook set still merged different IDs

**Found by** an independent, model-run test of this release's fixes, on real processes.

**How it showed.** Ten jobs had the whole IDs of ten ordered jobs, and an enqueue hook gave them one order key. Nine were dropped as duplicates.

**Cause.** The hook got a request that was rebuilt from the job, and no longer knew that its key had come inside its ID.

**Fix.** The hook gets the caller's own request. Under `submit`, which takes a bare job, a hook cannot replace the key of a job that has an ID.

**Test.** `JobRequestTest.aHookIsHeldToTheSameRule`.
