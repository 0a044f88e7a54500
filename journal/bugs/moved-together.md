# Two nodes that moved at one restart never found each other

**Found by** an independent, model-run test of operations. Two of three nodes came back at new addresses, each with only the third in `--join`. No group had a leader 50 s later.

**Cause.** A new address came only from the node itself or from a new map. The map needed a leader, and neither node could vote before the other had answered.

**Fix.** A node that knows no control leader passes on the addresses that differ from its map, in its answers to heartbeats. The receiver checks each as it would the node's own claim.

**Test.** `AddressTest.twoNodesThatMoveTogetherFindEachOtherThroughAThird`.
