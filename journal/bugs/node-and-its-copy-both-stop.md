# A node and its copy both stop when a partition heals

**Found by** a model's review of `AddressTest`, whose case had come to crash the copy before the partition healed.

**How it shows.** A node is cut off from all others. A process on a copy of its disk reaches one peer, which admits it. When the network heals, both stop. The cluster goes on with one node fewer until one is started again. In 0.3.0 the original went on.

**Cause.** Two rules choose differently. [The fence](../fencing-by-run.md) keeps the later run, and stops the original as replaced. `AddressClaims` keeps whoever answers at the listed address, and turns the copy away.

**Fix.** That of [replaced-process-stops-its-successor](replaced-process-stops-its-successor.md), in c25b58c0: a newcomer that has been admitted does not yield to the run that it replaced.

**Test.** `AddressTest.ofANodeAndACopyThatOutlastsThePartitionOneGoesOn`, which failed before.
