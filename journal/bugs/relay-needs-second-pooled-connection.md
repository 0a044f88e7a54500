# A relay never starts through a session pooler that has one free connection

**Open. Found by** an independent, model-run test of this release's fixes, on real processes.

**How it shows.** With PgBouncer in session mode and `default_pool_size = 1`, the relay is silent for 60 s, says "An I/O error occurred while sending to the backend", and tries again. No row is relayed in 70 s. With two connections all are.

**Cause.** `RelaySession.isSharedByPooler` opens a second connection while it holds the first, and waits for the pool. By the code, the second of two relays likewise cannot stand by in a pool of two.

**0.5.0.** No.

**Test.** None yet, and no fix was tried.
