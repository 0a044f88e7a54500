# A blocked job that expired passed on a turn that it never had

Fixed, and never released. **Found by** the [reference model](../reference-model.md), at seed 2301 of 9ae42abfd. Two runs of 1,000 fresh scripts had missed it.

**How it shows.** A key's jobs were all on disk, and one in the middle expired. The next then started while the first still ran.

**Cause.** ecb5e5919 gives the [next turn](../key-turns.md#a-million-cold-keys) without reading the line, when a job leaves that was not blocked. For a job that died, it asked that of the new state, and a dead letter is never blocked.
The same slip had been harmless before, as it only had the line read once more.

**Fix.** `Fronts.left` gets the job as it was in its line, and only at the moment when it leaves.

**Test.** `ScriptsTest` plays `rigs/model/scripts/expired-job-passes-turn.txt`.
