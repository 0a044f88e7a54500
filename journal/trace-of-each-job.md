# Whose trace does a batched job carry?

**The problem.** The Node.js client gathers many callers' jobs in one request. OpenTelemetry's HTTP instrumentation gave that request the trace of whichever
caller had started the sender, and the node copied it to every job. In an independent, model-run test, 499 of 500 overlapping enqueues carried another request's trace.

| Option | Verdict |
|---|---|
| One request for each trace | Not built. It ends batching for exactly the services that trace |
| The node copies nothing from a request with `Tidewater-Sender` | Not built. It would mend old clients too, but take the trace from programs that send those headers themselves, as the manual invites them to |
| An option through which the user supplies the trace | Not built. Serial enqueues had the right trace with no set-up, and would lose it |
| **The client reads the active trace at the call, and tells the node to copy none** | Chosen. 0 of 500 |

The clients have no dependencies, so they use the process's own OpenTelemetry: its global registry in Node.js, and the imported module in Python. Only `traceparent` and
`tracestate` are taken, and only if they fit, since a trace must not make a valid job invalid.

An older node ignores `Tidewater-Trace`, and still copies a batch's trace to the jobs that have none. So Node.js also sends its batches outside any caller's context. Such a job then gets the batch's own trace.

**Elsewhere.** Python sent from its own thread, so its jobs had no trace at all. Java's hook runs on the caller's thread, and was right. `tidewater work` replaced `TRACEPARENT`, but
left the command the worker's own `TRACESTATE`. An SQS batch is one call, and an entry's own `traceparent` attribute wins. A node cannot tell that an SDK's buffer gathered it, so that is unchanged.

Tests: `tracing.test.js`, `HttpProducersTest.eachPythonJobHasItsCallersTrace` and `EverydayUseTest.aCommandGetsItsJobsTraceAndNoPartOfTheWorkers`.
