# A late copy of a long extension undoes a later shortening

**Fixed by [revisions](../lease-revisions.md). Found by** an independent, model-run test of [bdd7d52c](late-extend-copy-shortens-lease.md) on three real nodes: 3 runs of 3, with up to 13 of 30 messages. It was there before that commit too.

**How it shows.** One link is cut for 3 s. An SQS consumer sets a visibility of 12 hours and then of 12 s, and both succeed. After the heal the message does not come back. HTTP's `extend` does the same. No job is lost or doubled, and a change to 0 is safe.

**Cause.** The kernel delivers the gateway's first try after the heal. It lengthens the lease, so nothing refuses it. Extensions have no order.

**Tests.** `ExtensionOrderTest`, and `LateExtensionTest.aLateCopyOfALongOneUndoesNoShortening`, which failed before.
