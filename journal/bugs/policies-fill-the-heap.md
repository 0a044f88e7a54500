# Policies within their limit ran small nodes out of heap

**Found by** an independent, model-run test of overload. 77 policies of 5,400 short labels each killed a node of 384 MB.

**Cause.** The limit of 3 MiB counted encoded bytes. A label of five such bytes takes over a hundred on the heap, in each of several copies of the map.

**Fix.** Policies may also take at most an estimated 12 MiB of heap, and [the gateway's copies are one](tokens-copy-the-map.md).
Policies that are already stored still load, and may shrink. The first version of this limit could refuse an earlier backup, so a restore is exempt.
The refusal was a 503, which asks for a retry, and is now a 409.

**Cost.** A cluster takes about 40,000 of the smallest policies, where it took over 100,000.

**Test.** `RequestsTest.manySmallLabelsCountForTheMemoryThatTheyTake`.
