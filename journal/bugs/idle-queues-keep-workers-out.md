# Queues with no worker kept a worker out of a full dispatcher

Fixed in fc8ca9f3. **Found by** the simulator's `OFFERED_WITHIN_A_SECOND` in calm weather, at seed 104 of 3ad12ded.

**How it showed.** A dispatcher of 64 KB gave a fresh job of the queue `beacons` back at once, kept no record of its type, and asked for that queue's types only 4 s later. The same seed showed the same on 8e4e898a with segments allocated ahead, with a wait of 2.2 s.

**Cause.** The queue's only worker had been turned out with `dispatch_memory_full`, and stayed away for 5 s. Records of queues that had jobs and no worker count against the workers' share of the memory, and were kept.

**Fix.** Those records go before any worker does.

**Wrong guess.** That the queue waited for its turn to be listed.

**What is left.** That scenario's workers nearly fill their 28 KB by themselves, and then [take turns](workers-beyond-memory-take-turns.md).

**Test.** `MemoryBoundTest.queuesThatHaveNoWorkerKeepNoWorkerOut`, in which 39 workers got in without the fix, and 51 with it.
