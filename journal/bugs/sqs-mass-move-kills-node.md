# Moving a backlog to an SQS dead-letter queue ran the node out of heap

**Found by** an independent, model-run test of the connectors. 200 consumers polled 2,400 spent messages of 200 KB.

**Cause.** There were two. No budget counted a message while its copy was being saved. And a receive that polls again kept every earlier round's messages, through the hook that ends a poll when its caller hangs up.
The report named only the first, and with that alone mended the test still killed the node.

**Fix.** Moves share a sixteenth of the heap. A message that does not fit goes back uncharged for half a second, and its poll waits as long. The hook lets go of a poll that has ended.

**Cost.** A mass move is slower.

**Test.** `HttpLimitsTest.aBacklogOfLargeMessagesMovesToItsDeadLetterQueue`.
