# A late first try brought back a cancelled job

Found by an independent, model-run test of the clients: 8 of 24 jobs ran after their confirmed cancel. The cause and fix are those of [bug-resend-undoes-newer-payload](resend-undoes-newer-payload.md).

Recording saved serials is not enough here. If the resend was a `duplicate`, the late copy makes a job once that one is cancelled. `HttpProducersTest.aLateFirstTryBringsBackNoCancelledJob` has both cases.
