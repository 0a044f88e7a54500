# A small queue among many has no history

**Open (K104). Found by** reading, and then shown in a unit test.

**How it shows.** Of 30 queues, the smallest has no row in a sample. Its token sees a gap, which is marked as partial.

**Cause.** [The history](../history.md) keeps 16 queues by name and sums the rest, so that its size is bounded. No fix was tried.

**Test.** `HistoriesTest.aSmallQueueAmongManyHasAHistoryOfItsOwn` is expected to fail.
