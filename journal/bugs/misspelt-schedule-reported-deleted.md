# Deleting a schedule or limit that did not exist said "Deleted."

**Found by** an independent, model-run test.

**How it showed.** `schedule delete nightly_invoices` said so, while `nightly-invoices` stayed. HTTP answered `"deleted": true`.

**Cause.** Neither looked at what was there.

**Fix.** Both read the name first, and say if there was nothing. They still succeed, as the API promises "delete it, if it exists", and deploy scripts repeat such calls.

**Test.** `EverydayUseTest.aScheduledJobRunsUnderASharedLimit`, which failed before the fix.

**Cost.** One more round trip.

**The audit line** still had a count of 1. The read has moved from the command and the gateway into the client, which writes that line. The control leader's reply could have told instead, but a resend would then find nothing, and audit a real deletion as 0.

## A misspelt queue

`tenant pause mial acme` said "paused" too. The commands on a queue's settings now ask the rule that purges use (`UnknownQueues`).

| Option | Verdict |
|---|---|
| Refuse every change of such a queue | The manual sets limits before a queue's first job |
| Make the change, and then fail | The change is a policy, so the same misspelt command succeeds the second time |
| **Refuse a pause, a resumption or a deletion unless `--new-queue` is given, and add a note to the rest** | Chosen. A misspelt `set` still makes the queue known |

Programs on HTTP must keep working, so there a pause takes effect and has `unknown_queue` in its answer. Java's `changePolicy` and `changeTenant` say nothing.

**Tests.** `EverydayUseTest.aMisspeltQueueIsRefusedOrPointedOut`, `TenantsTest.soDoesAPauseWhichTakesEffectAllTheSame` and `TokensTest.eachOperationLeavesOneAuditLineWhateverItsInterface`.
