# On a slow link, a full batch never got through

**Found by** an independent, model-run test of the clients. At 100 KB/s, 744 of a Python client's 800 jobs of 5 KB ended as `Unknown`. Sent 200 at a time, all were saved.

**Cause.** A batch of 4 MiB needed longer than a try may take, and was sent again whole.

**Fix.** In both HTTP clients a batch is no larger than the largest job.

**Rejected.** A longer wait for larger bodies, since a try that is over a minute old must be refused.

**Cost.** A client with large jobs makes up to four times as many requests. That was not measured.

**Test.** `HttpProducersTest.aLinkThatCarriesTheLargestJobCarriesEveryBatch`.
