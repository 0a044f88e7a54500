# Listings that ran at the same time ran the node out of heap

**Found by** an independent, model-run test of the connectors, and again by a test of overload. About a hundred calls of `GET /v1/waiting` at once killed a node of 512 MB.

**Cause.** Every request but an enqueue or an outcome gave its share of memory back as it started. Each open listing then gathered megabytes that nothing counted.

**Fix.** Only a poll gives its share back early. A listing reserves its worst case before it starts, from a budget of its own, and waits if there is none.

**Cost.** A small node serves one listing at a time, and the largest three.

**Test.** `HttpLimitsTest.manyListingsAtOnceAreAllAnswered`.
