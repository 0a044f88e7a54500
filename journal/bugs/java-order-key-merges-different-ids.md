# An order key merged different IDs

**Found by** an independent, model-run test. Twenty different IDs made one job.

**Cause.** `JobRequest.orderKey` replaced any key in the ID, also one that the caller gave as part of a whole ID.

**Fix.** Such a pair is refused, as over HTTP. The key of a template can still be replaced.

**Cost.** A program that gave such a pair now gets an error.

**Test.** `JobRequestTest`.
