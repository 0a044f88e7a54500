# A restart ran out of heap as it replayed many failures

**Found by** an independent, model-run test of real nodes.

**How it showed.** After 250,000 jobs had failed with long errors, three healthy nodes of 512 MB died at every start.

**Cause.** Only a leader waited for memory, before it proposed. `Applier` applied entries as fast as it could read them, and checkpoints free memory far more slowly. The count also left out the statuses of cold jobs that the index lacked, and took every ID to be short.

**Fix.** A replica that does not lead stops applying while the node is over its budget, or while errors wait for the index. Statuses and long IDs count, and tight memory starts a checkpoint of the statuses at once.

It waits only for memory that its own checkpoints can free. Waiting whenever memory is short could deadlock a full disk, where a spill needs the completions that come later in the log. A replica that cannot spill, or cannot write its index, has [a higher bound](full-disk-fills-memory.md).

**Wrong guess.** The first test of errors restarted a replica that had already applied them, and passed without the fix. The test now has it miss them.

**Cost.** Replay goes at the pace of checkpoints, and so does a follower that is short of memory. The time was not measured.

**Test.** `ReplayMemoryTest`. Without the wait its two cases peak at 800,000 and 2,308,000 bytes, of a budget of 200,000. The count of long IDs has no test of its own.
