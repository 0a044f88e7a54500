# Valid items were refused for what came with them

**Found by** an independent, model-run test of the connectors. An `extend` of 13 hours made its whole batch a 400. A job with 15 headers was invalid if its request carried trace headers.

**Cause.** Outcomes were checked against the limits only as a list. The trace was added to a job's headers before they were counted, over HTTP and SQS alike.

**Fix.** Each outcome is checked as it is read. A job takes the request's trace whole or not at all: only if it has none of its own, and it fits.

**Cost.** A job whose headers are nearly full is not traced.

**Test.** `HttpJobsTest.anItemIsNotRefusedForWhatComesWithIt`.
