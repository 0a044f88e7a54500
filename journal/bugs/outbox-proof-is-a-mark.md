# An outbox row made two jobs, or none, because its proof was a mark in memory

**Fixed from cluster format 8.** Independent, model-run tests of 0.5.0's outbox found each of these on real processes. In most, a relay had died between saving jobs and deleting their rows.

| Then | Result |
|---|---|
| A standby was promoted, with no loss | 30 of 30 rows ran again |
| The next relay's token had another name | 100 of 100 ran again |
| Another token named 256 lasting senders | 100 of 100 ran again |
| Other relays' answers filled the shard's room for marks | The outbox stopped for good |
| `TRUNCATE … RESTART IDENTITY`, and new rows | 30 of 50 were deleted with no job |
| The table was made anew under two relays | Both worked, and 2 to 4 of 3,000 rows ran twice |

**Cause.** A claim named its rows by place alone, and the proof that they were saved was a sender's mark: bounded, kept by token, and not copied to a standby. Only the advisory lock, keyed by the table's OID, kept two relays from claiming one row.

**Fix.** [A receipt for each row](../outbox-receipts.md). A row is known, and deleted, by its place and its time. A relay whose table has changed takes the lock anew. Claims remain for the upgrade: one now records its newest row's time, and none can be opened or closed over another. [Their other limits stay](outbox-claims-rest-on-marks.md).

**Tests.** `RowReceiptsTest`, `OutboxRightsTest.aRelayWithAnotherTokenMakesNoSecondJob`, and the first three of `OutboxUpkeepTest`.

**Cost.** In [the design's record](../outbox-receipts.md#cost).
