# The dashboard's Cancel deleted a payload that it had not shown

**Found by** an independent, model-run test of the clients and connectors. A job was open in the page, `run_again` replaced its payload, and Cancel deleted the new one.

**Cause.** [The earlier fix](dashboard-hits-other-jobs.md) cancels by key, and a job keeps its key when its payload is replaced.

**Fix.** A job has its newest payload's time of enqueue, and shards already check a selection's times along with its keys. The HTTP API now lets the two be combined, and Cancel names the millisecond that it showed.
Two payloads of one millisecond cannot be told apart, but the page would have had to read the job between them.

**Test.** "Cancel leaves a payload that has replaced the one shown", in `dashboard-truth.test.js`.
