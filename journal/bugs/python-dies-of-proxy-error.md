# A proxy's JSON error ended the Python client's threads

Found by an independent, model-run test of the clients. After a `502` with a JSON body, no enqueue got a result again, and the worker stopped.

Any JSON without `error` passed for a good reply. Node.js had the same mistake, and took some such bodies for a refusal. Both now count a reply of any other shape than a node's as unknown, and try again.
`HttpProducersTest.aProxysOwnRepliesAreTriedAgain` shows it.
