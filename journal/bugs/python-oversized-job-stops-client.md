# One oversized job stopped a Python client's enqueues for a minute

**Found by** an independent, model-run test of the clients, with a payload of 40 MB on a link of 100 Mbit/s.

**Cause.** The node answered 413 and hung up while `http.client` was still sending. The broken pipe counted as unknown, so the job was resent until its timeout, ahead of all others.

**Fix.** The client refuses a job that fits in no request. The Node.js client reads the 413 as it sends.

**Test.** `HttpProducersTest.aPythonJobThatFitsInNoRequestIsRefusedUnsent`.
