# Slow senders' files took the descriptors that were kept for the log

**Found by** following a lead from a model's reading, on a real node with 2,048 descriptors. With crowds at both ports it held 1,905, of which 552 were bodies. That left 143 of the [quarter that is kept for files](crowd-uses-up-descriptors.md). No call was seen to fail.

**Cause.** Each body that left memory had a file of its own, and nothing counted those.

**Fix.** They share one file, in blocks (`SpoolFile`). The same load then held 1,354.

**Rejected.** A limit on the files, past which slow senders would hold up others again.

**Cost.** The file's space comes back only once no body is in it. Blocks are reused meanwhile.

**Test.** `HttpServerTest.slowSendersShareOneDescriptorForTheirBodies`.
