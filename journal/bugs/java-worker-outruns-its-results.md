# A Java worker with large results seemed to outrun its reports

**No bug. Suspected** after [the Node.js one](node-worker-outruns-its-results.md), as a Java worker with 256 slots and results of 60 KB reached 1.8 GB.

**Why it cannot happen.** A poller frees its own slots, but a Java worker's are freed by its dispatcher. That takes at most 8 MiB of unconfirmed results for each shard, within its own memory. Any other result keeps its slot until the shard has it.
So a worker holds at most one result for each slot, and 8 MiB for each shard.

One such worker drained 15,000 jobs from three nodes with three shards, under leases of 10 s. Each row is one run, with the client of 0.3.0.

| The worker's heap | Resident at most | Reruns | Begun and unconfirmed at most |
|---|---|---|---|
| 16 GB | 1,965 MB | 0 | 690 jobs, or 41 MB. The bound gives 673, and answers on their way add a few |
| 256 MB | 413 MB | 0 | Not counted |

The gigabytes were garbage that a large heap had no need to collect.

**Wrong guess.** A bound in the client was built first, which withdrew the subscriptions past 16 MiB. Its test failed without it only because the fake dispatcher delivered to slots that a real one holds. It was not kept.

**Test.** `ResultsTest.resultsThatOverflowTheDispatcherAreKeptAndFreeTheirSlots` now also checks that those slots stay taken meanwhile.
