# A Java job was saved with another job's bytes

Found by an independent, model-run test of the Java client. A producer refilled its array after `Unknown`, and the job was encoded later, once its connection had opened.

The client now copies a payload that it did not compress, and the headers, before the call returns. That costs one copy of each such payload, in gateways too.
`ClientTest.aPayloadsArrayIsFreeOnceItsCallHasEnded` shows it.
