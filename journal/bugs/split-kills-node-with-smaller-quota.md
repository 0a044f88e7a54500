# A split killed a node with a smaller quota than its peers

**Found by** an independent, model-run test of sizes.

**How it showed.** A node with a quota of 128 MB joined three of 300 MB that held large jobs. It stopped with `an entry may have 1572864 bytes`.

**Cause.** The parent's leader sized a page by its own log, and the child's leader made one entry of it. [Dividing the marks](split-after-many-batches-kills-nodes.md) had left the jobs, statuses and results whole.

**Fix.** `PageInParts` divides those by the size of the child's entries.

**Test.** `SplitOntoSmallerLogTest`, which threw that exception before the fix.
