# Behind a proxy, one renewal at a hung node cost a running job its lease

**Found by** an independent, model-run test of the clients, with nginx's `least_conn` over three nodes, of which one was frozen. One of twelve long jobs started again.

**Cause.** The proxy gave the probes to healthy nodes, so the client waited 30 s for the renewal's reply, and sent no other meanwhile. The lease had 20 s left. A completion could hang likewise.

**Fix.** In Node.js, its standby thread and Python, a batch of small outcomes with no result after a quarter of its shortest lease gets one copy. The first answer counts.

**Rejected.** A shorter timeout, under which a slow cluster would never confirm a renewal. Overlapping renewals, which would not help a completion.

**Test.** `HttpMishapsTest.aRenewalThatHangsBehindAProxyIsSentAgainBeforeItsTryEnds`.

**Cost.** While a shard is stopped, each batch that waits for it may take a second connection. A proxy that gives the hung node the copy too, but no probe, still costs the lease.
