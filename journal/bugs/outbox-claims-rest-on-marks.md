# Until it uses receipts, an outbox can still double rows

**Open.** It is what remains of [the marks' bugs](outbox-proof-is-a-mark.md) while the cluster's format is held at 7, or until `outbox init` has been run again. Rows in flight at a relay's death run twice under a token of another name, after a promotion, or if the mark is pushed out.

**Why it stays.** At format 7 a shard may store nothing that 0.5.0 cannot read back with the same meaning, and relays of 0.5.0 must be able to take over. Claims can go, with lasting senders, in the first release that needs format 8.

**Test.** `OutboxRightsTest.norDoesItBeforeReceiptsAreInUse`, expected to fail.
