# Deleting a schedule or limit that did not exist said "Deleted."

**Found by** an independent, model-run test.

**How it showed.** `schedule delete nightly_invoices` said so, while `nightly-invoices` stayed. HTTP answered `"deleted": true`.

**Cause.** Neither looked at what was there.

**Fix.** Both read the name first, and say if there was nothing. They still succeed, as the API promises "delete it, if it exists", and deploy scripts repeat such calls.

**Test.** `EverydayUseTest.aScheduledJobRunsUnderASharedLimit`, which failed before the fix.

**Cost.** One more round trip.
