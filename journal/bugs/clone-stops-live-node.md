# A clone that advertises a live node's address stops that node (open)

**Found by** reading, and then shown on three real nodes.

**How it shows.** A snapshot of a running node is started elsewhere, with the same `--advertise`. The live node stops as replaced, and nobody can reach the clone. The other two went on, and counted all 60 jobs.

**Cause.** `AddressBook.screen` doubts only a sender that claims another address. So the clone's [run](../fencing-by-run.md) is heard, and it names the live one as its forerunner.

**No fix was built.** Peers could admit a later run only once the earlier no longer answers at that address, as `AddressClaims` does for a new address. Each restart would wait for that check, and so must word of a run that comes through a third node.

**Test.** `ClonedNodeTest` is expected to fail.
