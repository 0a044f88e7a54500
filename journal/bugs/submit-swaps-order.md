# Enqueues that were not awaited swapped order

A lead from an independent, model-run test of the Python client: 1 of 2,000 pairs of `submit` calls applied in reverse. Node.js could do the same.

Each client had several batches out, on separate connections. It now has one ([http-resends](../http-resends.md)). `HttpProducersTest.enqueuesThatAreNotAwaitedApplyInOrder` shows it for both.
