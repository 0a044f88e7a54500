# Waiting `ReceiveMessage` calls kept their whole bodies

**Found by** an independent, model-run test of the connectors. 24 long polls of 14 MB each killed a node.

**Cause.** A poll gives its share of memory back before it waits, but kept every field that it had read.

**Fix.** It keeps only the names of the attributes that it asks for, and those are limited. A limit on the body would not have done, as a few kilobytes of JSON can become a hundred on the heap.

**Cost.** A receive that names over 64 attributes, or 4,096 characters of them, is refused.

**Test.** `HttpLimitsTest.aWaitingReceiveKeepsNoLargeBody`.
