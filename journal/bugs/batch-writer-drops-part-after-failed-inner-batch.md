# After a failed inner batch, a writer dropped the next part and still finished

**Found by** an independent, model-run test of the clients.

**How it showed.** The replies to one `add_batch` were lost, so it raised `Unknown` though it was saved. The caller caught that, added another part and finished. Both succeeded, but that part never became a job. Python, Ruby, PHP and Java did so.

**Cause.** Only the failures of plain parts that had been sent were kept. The next part got the same number, and its `duplicate` counted as saved.

**Fix.** Every writer keeps the first failure of any call that adds or awaits a part, as Go's and Node.js's did. That includes a part that is refused before it is sent, an interrupt, and an error that is not the client's own. A failure to give the count is not kept, so that `finish` can be repeated.

**Test.** `ConformanceBatchesTest.aTreeOfBatchesIsExactThoughRepliesAreLostAndItsProducerRunsTwice`, with its batch `holed`, and `aJavaWriterFailsAfterAnInnerBatchHas`.

**Cost.** A program that catches a failed add and goes on now fails at its next call. It must fan out again with a new writer.
