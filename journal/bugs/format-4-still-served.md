# A cluster at format 4 kept eight known faults

**Found by** a model-run review of the manual and the journal (K34, K51, K101).

**How it showed.** `docs/upgrades.md` listed eight faults that lasted until format 5 was raised, among them a purge that stopped a node. One dead member kept a cluster there for good.

**Cause.** The fixes needed records that format 4 lacks, so some thirty places had a second way of working.

**Fix.** Nothing serves below format 5. A node opens no shard until most of the control group runs this release and has raised the format, as was already so for format 3.
The code that wrote format 4 is gone, and so is the excuse of `chaos` for a lease with no `priority` (K140). The readers stay: marks that stood for notes, leases that a fence kept, and dead letters with no cause.
The Java client still refuses to send a tenant, an order key or a new setting to a cluster below format 5, as its nodes would drop them in silence.

**Test.** `FormatTest` stops a cluster at format 4, and checks that no shard opens until a majority has raised it. `scripts/check-upgrades.py` does that with 18101d19's real processes.
Tests that ran a shard at format 4 now run it at 5 and 6. Those that expected a held cluster to refuse order keys or large attributes now expect it to take them, and `HeldFormatTest` plays every feature of the model.
Three tests went with the code: two of such refusals, and one of a salvage that a node of 18101d19 sends.

**Cost.** A cluster at format 4 needs a roll through 0.3.0 first, or one stop. No test writes a fence's kept leases any longer, so their reader has none.
