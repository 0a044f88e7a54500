# A catch-up over a thin link sent everything five times

**Found by** an independent, model-run test of replication.

**How it showed.** An emptied node fetched 120 MB over 24 Mbit/s. After 120 s the link had carried 358 MB, and the node held 67 MB.

**Cause.** A request for a page was repeated after a second, and the source took each repeat for a loss. The copies delayed the next pages, which were then repeated more often.

**Fix.** A repeat now asks only for a small `PagesSent`, which queues behind the page. If that comes first, the page was lost, and is asked for again. Splits use the same `Pass`. A source of 0.3.0 sends the page again, as before.

**Not chosen.** A back-off. It cannot tell a slow page from a lost one, and would leave a split's range stopped for longer after a fault.

**Cost.** A lost page takes one more round trip.

**What it leaves.** `Repair` and the control group's state are still asked for again at a fixed pace.

**Test.** `FarCatchUpTest.aLinkThatNeedsSecondsForAPageCarriesEachOnce`.
