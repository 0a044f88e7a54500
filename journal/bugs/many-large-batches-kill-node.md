# Huge batches still ran the smallest node out of heap

**Found by** an independent, model-run attempt to break [the turns of huge batches](two-large-batches-kill-node.md). With 95,000 items in each, a node of 384 MB died in both runs with 24 senders,
in both with no writable temporary folder, and in four of six with a few senders of jobs and of outcomes.

**Cause.** One such batch of jobs took about half of that heap while it ran. Once the temporary files were full or could not be written, the next body waited in the heap beside it.

**Fix.** The whole body is still checked first, but its jobs are then read and saved a slice at a time (`Slices`, `JobBatch`). A large body that has no file to wait in takes its turn to run before the rest of it is read.
The node survived one run of each of those loads.

**Not sliced.** Outcomes. They are smaller, and an extension must not wait behind a slice that a stopped shard holds up.

**Cost.** While a shard is down, a batch of over some 10,000 jobs saves only its first slice's jobs on the other shards. Its reply can take 30 s. With no file, one slow sender holds up the huge batches of every kind.
A batch of 95,000 jobs took 2.0 to 5.4 s, and 2.1 to 6.0 s before, in three alternating runs of four on a busy machine.

**Tests.** `JobBatchTest`; `HttpServerTest.soDoesItOnceTheTemporaryFileIsFull`. Neither shows the crash itself.
