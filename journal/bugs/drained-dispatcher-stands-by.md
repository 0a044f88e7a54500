# Jobs waited beside a drained dispatcher when the only other one crashed

**Found by** a model's reading of `Topology`, and then shown in a simulated cluster.

**How it showed.** Two nodes of three were draining, and the third crashed. Jobs were saved, but none ran.

**Cause.** A draining or slow node was left out of every ranking while the map had any other, and the map says that a node is down only after 30 s.

**Fix.** Shards and clients try such nodes last. A shard turns to one only while no other answers, so a drain still ends.

**Cost.** Where one dispatcher is left, workers keep their standby subscription at a drained or slow one. A client of an earlier release still waits for the map.

**Test.** `LongWaitsTest.aDrainedDispatcherStandsInWhenTheOnlyOtherOneCrashes`.
