# A Node.js enqueue was `NotDone`, and saved

Found by an independent, model-run test of the clients, whose machine lost its link during calls. A probe could not connect, and its error was taken for the request's own, which then seemed never to have been sent.

The request now gets an error of its own. `HttpProducersTest.aJobThatWasSentBeforeTheNetworkFailedIsUnknown` shows it.
