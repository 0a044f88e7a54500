# Saving a rate in the dashboard undid another operator's concurrency

**Found by** an independent, model-run test of the dashboard.

**How it showed.** A concurrency was set while the Limits dialog was open. Saving a rate then removed it.

**Cause.** The dialog sent both of its fields, and `null` for an empty one.

**Fix.** It sends only those that differ from what it loaded.

**Test.** "Limits saves only the fields that were changed" in `dashboard-truth.test.js`, which failed before.
