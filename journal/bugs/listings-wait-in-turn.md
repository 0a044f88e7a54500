# Listings each waited 15 s, one after another

**Found by** an independent, model-run test of the clients and connectors, as a lead.

**Cause.** Listings take turns at their memory. While a shard has no leader, each holds its turn until it times out, so the tenth in line would wait 150 s.

**Fix.** When a listing gets 503, those that have waited 10 s behind it get 503 too. A plain limit on the wait was rejected, as it would refuse listings at a node that is only busy.

**Cost.** One of those might have succeeded.

**Test.** `HttpServerTest.listingsInLineBehindOneThatGetsNoAnswerDoNotEachWaitAsLong`.
