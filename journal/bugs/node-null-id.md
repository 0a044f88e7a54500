# A Node.js job with `id: null` was made anew by each try

Found by an independent, model-run test of the clients: one call made three jobs. A default value fills in only for `undefined`, so the gateway named each try.

Null now counts as absent, for the times too. Fractional times are rounded up, and headers in a `Map` are no longer dropped. `HttpProducersTest.aNullIdIsGeneratedOnceForEveryTry` shows it.
