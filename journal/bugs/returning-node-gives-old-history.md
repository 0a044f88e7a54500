# A returning node gave an empty or old history

**Found by** [an independent, model-run check](../outside-check.md) of what clients recorded.

**How it showed.** On five nodes that were starved of CPU, `GET /v1/history` answered 200 with no samples soon after a wipe, though earlier answers had had four. After a kill it gave one of four. The recorder does not note which node it asked.

**Cause.** A node asks the history's keepers for news before it answers, but waits for only 500 ms. It then gave its own copy, however old, and nothing in the answer said so.

**Fix.** If a keeper has not answered and the copy is over two samples old, the node sends the client to another. Waiting for every keeper would hide the history whenever one is dead.

**What is left.** Under the same starvation an answer can lack the last two samples. By reading, a keeper that returns and hears from nobody takes a sample itself within 10 s, and then answers with a gap until news comes.

**Test.** `HistoryTest.aReturningNodeThatHasNoNewsYetTurnsTheClientAway`. Its case of a wipe was seen to fail before.

**Closed in 0.5.0.** [A later entry](../unknown-is-an-answer.md#what-earlier-fixes-had-left) says what became of the rest.
