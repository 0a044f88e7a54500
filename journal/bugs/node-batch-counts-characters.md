# The Node.js client's batches could be three times their limit

**Found by** following a lead from a model's reading. With payloads of euro signs, a batch had 3,000,850 bytes. So [a link that carries the largest job](python-batch-too-large-for-link.md) might never carry a batch.

**Cause.** The limit counted characters.

**Fix.** It counts bytes of UTF-8.

**Test.** `HttpProducersTest.aNodeBatchIsBoundedInBytesAndNotInCharacters`.
