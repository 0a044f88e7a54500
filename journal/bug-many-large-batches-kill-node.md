# Huge batches can still run the smallest node out of heap

**Open.** **Found by** an independent, model-run attempt to break [the turns of huge batches](bug-two-large-batches-kill-node.md). With 95,000 items in each, a node of 384 MB died in both runs with 24 senders,
in both with no writable temporary folder, and in four of six with a few senders of jobs and of outcomes. One run at 512 MB survived.

**Cause.** One such batch takes about half of that heap while it runs. Once the temporary files are full or cannot be written, the next body waits in the heap beside it.

**Done.** The Kubernetes file gives its pods a temporary folder.

**Not built.** Passing a batch to the shards in slices, so that its items are never all in memory at once.

**Test.** `HttpServerTest.soDoesItOnceTheTemporaryFilesAreFull`, which is expected to fail. It shows the waiting body, not the crash.
