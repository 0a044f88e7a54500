# A Python callback that enqueued stopped the client

Found by an independent, model-run test of the clients. Futures' callbacks ran on the threads that give results, so a blocking enqueue in one waited for itself.

Raising there, as Java does, would miss `submit(...).result()`. Callbacks now run in order on a thread of their own, and may wait. Node.js cannot block in this way.
`HttpProducersTest.aPythonCallbackMayWaitForAnotherEnqueue` shows it.
