# Release 0.2.0's backup dropped tenants and priorities in silence

**Found by** reading, and shown by an independent, model-run test: none of 50 restored jobs had its tenant.

**Cause.** They are an advisory field, which that client skips as it decodes.

**Fix.** A sweep now names the newest format that its sender knows. At format 6, a shard refuses an export that names none.

**Wrong guess.** Sending the field as mandatory would not single out 0.2.0: 0.3.0 knows it only as advisory, and would fail too.

**Cost.** The two releases send the same request, so 0.3.0's backup is refused as well.

**Test.** `ExportTest.atFormatSixAnEarlierReleaseIsRefused`.

**What that left (K6).** At format 5, or with no such job, a 0.2.0 backup still succeeded, without the settings, sequences and finished records that it does not know.

The two releases ask alike, but they read differently. Wherever something would be lost, a shard now sends a `Bound` that answers nothing before its page. Release 0.3.0 ignores it. Release 0.2.0 ends the connection, and after 30 s fails with "needs a newer version of Tidewater". Both were tried with the built releases. Other calls of that 0.2.0 client to that node break meanwhile. `ExportTest.aClientThatWouldDropSomethingGetsNoBackup` shows it.

That stops 0.2.0 at format 6 too, so e1bbe72e took the refusal out. It is back: without it 0.2.0 breaks its connections for 30 s before it fails, and the first reproduction, which wants to be told to upgrade, failed.
