# A null in one Java admin call kept that client's workers from all jobs

**Found by** an independent, model-run test of the clients, on real processes.

**How it showed.** After `admin.policy("default", null)`, jobs waited for up to 60 s beside an idle worker. 400,000 keys ended as `Unknown`, and `listDead(null, ...)` closed the client.

**Cause.** The null threw only in the connection's encoder, and a node hangs up on a frame of over 4 MiB. Either broke a shared connection, and the call then broke the next. Other arguments were first read on the I/O thread, where an exception closes the client.

**Fix.** A channel encodes each administrative request once beforehand, and refuses it as `invalid` if that fails or is too long. A sweep's arguments are read on the caller's thread. A call that throws on the I/O thread all the same gets its exception.

**Test.** `JavaCallsEndTest.aBadArgumentIsRefusedAndTheClientGoesOn`.
