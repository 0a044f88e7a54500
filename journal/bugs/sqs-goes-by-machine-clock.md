# SQS went by the machine's clock

**Found by** an independent, model-run test of the clients and connectors, as a lead. A node whose clock was 15 minutes off would refuse every signature, though one wrong clock is to shift nothing.

**Cause.** The gateway was never given cluster time.

**Fix.** It goes by that for signatures, for the mark of a deleted queue, for `ApproximateFirstReceiveTimestamp`, and for the `Date` header, by which SDKs correct the time that they sign.

**Test.** `GatewayTimeTest`.
