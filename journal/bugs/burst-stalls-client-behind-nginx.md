# Behind nginx, a burst of small jobs stalled the client for a minute

**Found by** an independent, model-run test behind a proxy. Nearly all of 3,000 jobs of 1.1 KB ended as `Unknown`, with an error about JSON.

**Cause.** A batch's items alone could reach 1 MiB, which is nginx's limit for the whole body. Its 413 was not JSON, and so counted as no answer. The same batch was sent until its deadline.

**Fix.** Both HTTP clients count the whole body. A batch that gets 413 is split, and a single item ends with the code `too_large`. Any other reply that is not JSON has its status in the error.

**Test.** `HttpMishapsTest.aBurstFitsAProxysUsualLimitAndIsSplitForALowerOne`.
