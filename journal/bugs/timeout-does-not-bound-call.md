# A client's timeout did not bound a call

**Found by** following a lead from an independent, model-run test of the clients, on real processes.

**How it showed.** A node answered probes but no request. In Node.js and Python, two calls with a timeout of half a second had not ended after 25 s.

**Cause.** The deadline was looked at only between tries, and a try may take 30 s. In all three clients a cancel also had a timeout for each of its steps.

**Fix.** A job ends at its deadline, as `Unknown`, while its batch goes on for the others. Any other call's try is cut at the deadline. A cancel has one deadline. A worker's outcomes still get a whole try, as nobody waits for them.

**Cost.** A job that waits in the client behind more than a timeout's worth of others now ends as `Unknown`, as in Java. A timeout of 0 is refused.

**Test.** `HttpMishapsTest.aCallEndsAtItsTimeoutThoughTheNodeAnswersProbes` and `AdministrationTest.oneTimeoutCoversAllTheStepsOfACancel`.
