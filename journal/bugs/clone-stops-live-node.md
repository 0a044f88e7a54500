# A clone that advertised a live node's address stopped that node

**Found by** reading, and then shown on three real nodes.

**How it shows.** A snapshot of a running node is started elsewhere, with the same `--advertise`. The live node stops as replaced, and nobody can reach the clone. The other two went on, and counted all 60 jobs.

**Cause.** `AddressBook.screen` doubts only a sender that claims another address. So the clone's [run](../fencing-by-run.md) is heard, and it names the live one as its forerunner.

**Fix.** Before it listens, a node whose `--advertise` differs from its `--listen` dials that address as a peer (`OwnAddress`). If a node with its own ID welcomes it, it stops, and no peer has heard of its run. No message or format changes.

**Wrong guess.** That peers must do the check, as `AddressClaims` does for a new address. Each restart would have waited for it, and so would word of a run that comes through a third node.

**Cost.** Three seconds at each start if that address is silent. One run each of a clone on real nodes, without TLS and with it:

| The live node | The clone | Plain | TLS |
|---|---|---|---|
| Runs, and goes on | Stops | 1.5 s | 2.9 s |
| Is dead | Listens | 1.6 s | 3.0 s |
| Is frozen | Listens | 4.6 s | 5.8 s |

**The limit.** A clone that gets no welcome in that time, or whose machine has the live node's very IP address, still replaces that node. It looks the same as a replacement for one that is frozen or cut off, which must start.

**Tests.** `ClonedNodeTest`, which failed without the fix. `AddressTest.norDoesOneThatAdvertisesTheOriginalsAddress` shows the limit, and is expected to fail. With an address of its own, the same clone stops nobody (`aCloneThatCannotReachItsOriginalDoesNotStopIt`).
Simulated nodes do not run `OwnAddress`, which would get no welcome across that test's cut. So only a check by the peers can make it pass.
