# Different SQS messages had one MessageId, and a duplicate got a wrong SequenceNumber

**Found by** an independent, model-run test of the SQS endpoint. One body, sent three times after deduplication had ended, came three times with one ID. Reading found the number.

**Cause.** The `MessageId` was a hash of the deduplication ID. A repeat was answered with the shard's latest number, as nothing had its own at hand.

**Fix.** The gateway gives each message an ID in a header, the same for every try of an SDK's call. The record that remembers a deleted message keeps that header and the number, and the shard reads them to answer a repeat.

Hashing the time of the enqueue into the ID needs no header. It was rejected, as it would change the IDs of waiting messages at the upgrade and at a redrive.

**Cost.** About 60 bytes for each message with a deduplication ID, which HTTP and Java workers see as a header. A duplicate takes a read and a second commit. It needs cluster format 6.

**Test.** `SqsLivesTest.aLaterMessageUnderOneDeduplicationIdHasAnIdOfItsOwn` and `aDuplicateIsAnsweredWithTheIdAndNumberOfItsMessage`.

This entry also covers the find `moved-message-loses-its-id`.

Format 5 had the bug still, and is [no longer served](../one-stop-upgrade.md). The number of a message that it saved was never stored, which is a limit of the guarantees.
